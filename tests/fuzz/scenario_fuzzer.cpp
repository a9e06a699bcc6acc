#include "fuzz/city_input.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  stormmesh::test::check_city_with_file(&stormmesh::CityTexts::scenario_toml, data, size);
  return 0;
}
