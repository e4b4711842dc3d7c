#pragma once

// Messages of Service::kProcess, which instances and storage services have.

#include "common/runtime/rpc.h"

namespace redoguard {

// The program version and the configuration that a process uses.
struct ProcessDescription {
  struct Setting {
    std::string name;
    std::string value;
  };

  std::string version;
  std::vector<Setting> settings;
};

struct GetProcessDescription {
  static constexpr uint16_t kType = 700;
  using Response = ProcessDescription;
};

}  // namespace redoguard
