// Passes each value on the command line to its option unchanged. CLI11 alone splits "[a,b]", ends a
// subcommand at "++" or "--", takes the next argument for the value of "--name=", and reads "010"
// as octal and "" as 0. So each value gets a prefix that hides it until its option removes the
// prefix.
#pragma once

#include <CLI/CLI.hpp>
#include <span>

namespace leasefs::cli {

// Call it once, after all options have been added. `arguments` excludes the program's name. Throws
// as CLI::App::parse() does.
void parse_literal_arguments(CLI::App& app, std::span<char* const> arguments);
// Returns the arguments that no option has taken, as they were typed.
std::vector<std::string> list_unknown_arguments(const CLI::App& app);

}  // namespace leasefs::cli
