// A password is never an argument, which other users of the machine can see.
#pragma once

#include <string>

namespace stormmesh {

// Asks the terminal without an echo, or reads one line if standard input is no terminal. Throws InputError if
// there is none.
std::string read_password(const std::string& name);
// The same, except that a terminal is asked twice.
std::string read_new_password(const std::string& name);

}  // namespace stormmesh
