# What find_package(butterfly) reads. It gives the target butterfly::sender.
include(CMakeFindDependencyMacro)
find_dependency(CURL)
find_dependency(Threads)
include(${CMAKE_CURRENT_LIST_DIR}/butterfly-targets.cmake)
