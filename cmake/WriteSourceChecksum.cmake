# Writes source_checksum.cpp in the current directory, with a checksum of the C++ files below SOURCE_DIRECTORY.
file(GLOB_RECURSE paths ${SOURCE_DIRECTORY}/*.cpp ${SOURCE_DIRECTORY}/*.h)
foreach(path ${paths})
  file(SHA256 ${path} file_checksum)
  string(SHA256 checksum "${checksum}${file_checksum}")
endforeach()
file(WRITE source_checksum.cpp "#include \"analysis/study/source_checksum.h\"
const char* stormmesh::get_source_checksum() { return \"${checksum}\"; }
")
