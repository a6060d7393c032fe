cmake_minimum_required(VERSION 3.21)
project(butterfly VERSION 0.2.0 LANGUAGES CXX)

include(CMakePackageConfigHelpers)
include(GNUInstallDirs)

if(PROJECT_IS_TOP_LEVEL AND NOT CMAKE_BUILD_TYPE)
  set(CMAKE_BUILD_TYPE Release)
endif()

find_package(CURL 7.61 REQUIRED)
find_package(nlohmann_json 3 REQUIRED)
find_package(Threads REQUIRED)
find_path(XXHASH_INCLUDE_DIR xxhash.h REQUIRED)
find_library(XXHASH_LIBRARY xxhash REQUIRED)

add_library(butterfly_sender src/sender.cpp)
add_library(butterfly::sender ALIAS butterfly_sender)
target_compile_features(butterfly_sender PUBLIC cxx_std_17)
set_target_properties(butterfly_sender PROPERTIES EXPORT_NAME sender)
target_include_directories(butterfly_sender
  PUBLIC $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include>
  PRIVATE ${XXHASH_INCLUDE_DIR})
# The JSON library has only headers, so a user of the installed sender does not need it.
target_link_libraries(butterfly_sender
  PUBLIC Threads::Threads
  PRIVATE CURL::libcurl $<BUILD_INTERFACE:nlohmann_json::nlohmann_json>
          $<BUILD_INTERFACE:${XXHASH_LIBRARY}> $<INSTALL_INTERFACE:xxhash>)

set(package_dir ${CMAKE_INSTALL_LIBDIR}/cmake/butterfly)
write_basic_package_version_file(butterfly-config-version.cmake COMPATIBILITY SameMinorVersion)
install(TARGETS butterfly_sender EXPORT butterfly-targets INCLUDES DESTINATION ${CMAKE_INSTALL_INCLUDEDIR})
install(DIRECTORY include/ TYPE INCLUDE)
install(EXPORT butterfly-targets NAMESPACE butterfly:: DESTINATION ${package_dir})
install(FILES butterfly-config.cmake ${PROJECT_BINARY_DIR}/butterfly-config-version.cmake DESTINATION ${package_dir})

if(PROJECT_IS_TOP_LEVEL)
  add_executable(readout examples/readout.cpp)
  target_link_libraries(readout butterfly::sender)
  add_executable(outcomes tests/outcomes.cpp)
  target_link_libraries(outcomes butterfly::sender)
  add_executable(endless tests/endless.cpp)
  target_link_libraries(endless butterfly::sender)
  add_executable(records tests/records.cpp)
  target_link_libraries(records butterfly::sender)
endif()
