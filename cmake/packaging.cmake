# Two components, each of which is also a Debian package: the server, and the client library.
include(GNUInstallDirs)
include(CMakePackageConfigHelpers)

install(TARGETS widecore COMPONENT server)
install(FILES packaging/widecore.service DESTINATION lib/systemd/system COMPONENT server)
# A plain `cmake --install` must not overwrite a configuration.
install(FILES packaging/widecore.yaml DESTINATION /etc/widecore COMPONENT server EXCLUDE_FROM_ALL)
install(DIRECTORY docs monitoring packaging/container DESTINATION ${CMAKE_INSTALL_DOCDIR} COMPONENT server)

set(package_directory ${CMAKE_INSTALL_LIBDIR}/cmake/widecore)
foreach(module base runtime security model protocol client)
  set_target_properties(widecore_${module} PROPERTIES EXPORT_NAME ${module})
  install(TARGETS widecore_${module} EXPORT widecore_targets COMPONENT client
          INCLUDES DESTINATION ${CMAKE_INSTALL_INCLUDEDIR}/widecore)
  install(DIRECTORY src/${module} DESTINATION ${CMAKE_INSTALL_INCLUDEDIR}/widecore
          COMPONENT client FILES_MATCHING PATTERN *.h)
endforeach()
install(EXPORT widecore_targets NAMESPACE widecore:: DESTINATION ${package_directory}
        COMPONENT client)
write_basic_package_version_file(widecore-config-version.cmake COMPATIBILITY SameMinorVersion)
install(FILES packaging/widecore-config.cmake ${CMAKE_BINARY_DIR}/widecore-config-version.cmake
        DESTINATION ${package_directory} COMPONENT client)

set(CPACK_GENERATOR DEB)
set(CPACK_DEB_COMPONENT_INSTALL ON)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_PACKAGE_CONTACT "The widecore developers")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "Replicated, shard-per-core CQL database")
set(CPACK_DEBIAN_CONTROL_STRICT_PERMISSION ON)
set(CPACK_DEBIAN_SERVER_PACKAGE_NAME widecore)
set(CPACK_DEBIAN_SERVER_PACKAGE_SECTION database)
set(CPACK_DEBIAN_SERVER_DESCRIPTION "The server and its command-line tools.")
set(CPACK_DEBIAN_SERVER_PACKAGE_DEPENDS "adduser, ca-certificates, tzdata")
set(CPACK_DEBIAN_SERVER_PACKAGE_SHLIBDEPS ON)
file(GLOB CPACK_DEBIAN_SERVER_PACKAGE_CONTROL_EXTRA packaging/debian/*)
set(CPACK_DEBIAN_CLIENT_PACKAGE_NAME libwidecore-client-dev)
set(CPACK_DEBIAN_CLIENT_PACKAGE_SECTION libdevel)
set(CPACK_DEBIAN_CLIENT_DESCRIPTION "The C++ client library.")
set(CPACK_DEBIAN_CLIENT_PACKAGE_DEPENDS
    "clang-19, lld-19, libabsl-dev, libargon2-dev, libfmt-dev, libisal-dev, liblz4-dev, \
libmimalloc-dev, libssl-dev, liburing-dev, libxxhash-dev")
include(CPack)
