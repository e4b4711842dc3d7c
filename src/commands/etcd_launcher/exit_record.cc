#include "commands/etcd_launcher/exit_record.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include "common/base/checksum.h"
#include "common/fiber/owned_descriptor.h"

namespace redoguard {
namespace {

std::string format_record_name(const EtcdMemberConfig& member) {
  return fmt::format("/redoguard-etcd-{}-{:08x}", member.name,
                     compute_crc32c(member.data_directory.native()));
}

std::string format_record(const RaftLogSummary& log) {
  return fmt::format("member_id={:x} term={} index={} checksum={:08x}\n", log.member_id, log.last_entry.term,
                     log.last_entry.index, log.checksum);
}

}  // namespace

Result<> write_exit_record(const EtcdMemberConfig& member, const RaftLogSummary& log) {
  const std::string name = format_record_name(member);
  const std::string record = format_record(log);
  const OwnedDescriptor descriptor(::shm_open(name.c_str(), O_WRONLY | O_CREAT | O_EXCL, 0600));
  if (descriptor.is_open() &&
      ::write(descriptor.get_number(), record.data(), record.size()) == std::ssize(record))
    return {};
  return make_error(ErrorCode::kIoError, "cannot write the shared memory object {}: {}", name,
                    std::generic_category().message(errno));
}

bool matches_exit_record(const EtcdMemberConfig& member, const RaftLogSummary& log) {
  const OwnedDescriptor descriptor(::shm_open(format_record_name(member).c_str(), O_RDONLY | O_NONBLOCK, 0));
  if (!descriptor.is_open()) return false;
  // Every user can create shared memory objects.
  if (struct stat status{}; ::fstat(descriptor.get_number(), &status) != 0 || status.st_uid != ::geteuid())
    return false;
  const std::string expected_record = format_record(log);
  std::string record(expected_record.size(), '\0');
  return ::read(descriptor.get_number(), record.data(), record.size()) > 0 && record == expected_record;
}

void remove_exit_record(const EtcdMemberConfig& member) { ::shm_unlink(format_record_name(member).c_str()); }

}  // namespace redoguard
