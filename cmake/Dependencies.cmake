# Libraries are header-only or linked statically, so that copying the programs installs them.
find_package(Threads REQUIRED)
find_package(fmt REQUIRED)
find_package(nlohmann_json REQUIRED)
find_package(CLI11 REQUIRED)
find_library(SQLITE_LIBRARY libsqlite3.a REQUIRED)
find_library(MBEDCRYPTO_LIBRARY libmbedcrypto.a REQUIRED)
find_library(SODIUM_LIBRARY libsodium.a REQUIRED)
find_library(ZLIB_LIBRARY libz.a REQUIRED)
# Under the LGPL, and so the one that is shared.
find_library(MODBUS_LIBRARY modbus REQUIRED)
