#include "fuzz/seed_corpus.h"

#include <fmt/core.h>

#include <cstdlib>
#include <fstream>

#include "base/checksum.h"

namespace widecore {

void write_seed(Bytes input) {
  if (const char* directory = std::getenv("WIDECORE_FUZZ_CORPUS")) {
    std::ofstream(fmt::format("{}/seed-{:016x}", directory, compute_hash(input))) << input;
  }
}

}  // namespace widecore
