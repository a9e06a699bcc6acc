from cluster.conftest import city_directory, workspace

__all__ = ["city_directory", "workspace"]
