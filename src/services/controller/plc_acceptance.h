// `stormmesh-controller --test-plc`: proves each rule of docs/plc.md on the site's own PLC and equipment.
#pragma once

#include <filesystem>

namespace stormmesh {

// Moves the actuators, and prints each result and each instruction for the technician. Writes the site's test
// stamp to the PLC if it passes. Throws InputError if the test may not start, and std::runtime_error if it
// fails.
void test_plc(const std::filesystem::path& config_path);

}  // namespace stormmesh
