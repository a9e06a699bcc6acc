"""Lets pip build the extension module with CMake. pyproject.toml has the rest."""
import os
import re
import sys
from pathlib import Path

from setuptools import Extension, setup
from setuptools.command.build_ext import build_ext


class CMakeBuild(build_ext):
    def build_extension(self, extension: Extension) -> None:
        self.spawn(["cmake", "-S", ".", "-B", self.build_temp, "-G", "Ninja", "-DSTORMMESH_TESTS=OFF",
                    f"-DPython_EXECUTABLE={sys.executable}"])
        self.spawn(["cmake", "--build", self.build_temp, "--target", "stormmesh_python"])
        self.copy_file(os.path.join(self.build_temp, "python", self.get_ext_filename(extension.name)),
                       self.get_ext_fullpath(extension.name))


setup(version=re.findall(r"project\(stormmesh VERSION (\S+)", Path("CMakeLists.txt").read_text())[0],
      ext_modules=[Extension("stormmesh._core", [])], cmdclass={"build_ext": CMakeBuild})
