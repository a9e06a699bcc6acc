# `cmake --install` and the Debian package. docs/install.md lists what they contain.
include(GNUInstallDirs)

# `stormmesh cluster` looks for the other programs and the device modules beside its own.
install(TARGETS stormmesh stormmesh-controller stormmesh-plant stormmesh-historian
        stormmesh-controller-devices stormmesh-historian-devices LIBRARY DESTINATION ${CMAKE_INSTALL_BINDIR})
install(DIRECTORY examples DESTINATION ${CMAKE_INSTALL_DATADIR}/stormmesh)
install(DIRECTORY packaging/ DESTINATION lib/systemd/system PATTERN prometheus EXCLUDE)
install(DIRECTORY packaging/prometheus DESTINATION ${CMAKE_INSTALL_DATADIR}/stormmesh)
install(DIRECTORY docs TYPE DOC)
install(FILES README.md TYPE DOC OPTIONAL)
install(FILES LICENSE TYPE DOC RENAME copyright)

# The licences of the libraries that are compiled or bundled into the programs.
foreach(package libasio-dev libboost1.74-dev libc6-dev libcli11-dev libfmt-dev libjs-chart.js libjs-leaflet
                libmbedtls-dev libsodium-dev libsqlite3-dev libtomlplusplus-dev nlohmann-json3-dev pybind11-dev
                libprotozero-dev libutf8proc-dev zlib1g-dev)
  install(FILES /usr/share/doc/${package}/copyright DESTINATION ${CMAKE_INSTALL_DOCDIR}/third-party
          RENAME ${package} OPTIONAL)
endforeach()

set(CPACK_GENERATOR DEB)
set(CPACK_PACKAGE_CONTACT "The stormmesh authors")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "Decentralised real-time control of combined sewers")
set(CPACK_PACKAGE_DESCRIPTION "Controllers, a simulator, a historian, reports and a live dashboard.")
set(CPACK_STRIP_FILES ON)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION science)
set(CPACK_DEBIAN_PACKAGE_RECOMMENDS "libmosquitto1, libpq5")
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
include(CPack)
