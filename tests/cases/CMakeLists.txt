# One test for each table of cases.toml, so that the cases run in parallel.
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS cases.toml)
file(STRINGS cases.toml table_headers REGEX "^\\[.*\\]$")
foreach(header ${table_headers})
  string(REGEX MATCH "[A-Za-z0-9_-]+" name ${header})
  add_program_tests(cases KEYWORDS "[${name}-native] or [${name}-swmm]" SUFFIX .${name})
endforeach()
