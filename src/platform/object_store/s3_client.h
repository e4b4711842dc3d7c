#pragma once

#include <memory>

#include "platform/object_store/object_store.h"
#include "platform/object_store/s3_settings.h"

namespace redoguard {

// Sends no request yet.
[[nodiscard]] std::unique_ptr<ObjectStore> make_s3_client(S3Settings settings, S3Location location);

}  // namespace redoguard
