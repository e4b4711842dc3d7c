// Feeds the input to the redo and envelope parsers, and as a sequence of messages to a storage service, which
// must survive them and recover afterwards.

#include <fuzzer/FuzzedDataProvider.h>
#include <spdlog/spdlog.h>

#include "cluster/storage/files/record_file.h"
#include "cluster/storage/test_site.h"
#include "common/protocol/value_messages.h"

namespace redoguard::storage {
namespace {

void parse_redo(ByteSpan input) {
  std::ignore = parse_envelope(input);
  std::ignore = validate_frames(input, kTestDatabaseId, 0, {});
  std::ignore = validate_page(input, kTestDatabaseId, {});
  if (!validate_records(input)) return;
  Page page{};
  while (!input.empty()) {
    Record record = take_record(input);
    while (!record.changes.empty()) {
      std::ignore = apply_page_change(page, take_page_change(record.changes), record.header.scn);
    }
  }
}

// Mutating valid requests gets past the tokens and checksums, which random bytes never do.
void send_messages(FuzzedDataProvider& input) {
  TestSite site;
  site.settings.eviction_timeout = 1h;
  REDOGUARD_CHECK(site.start_storage() && site.set_role(SiteRole::kStandby));
  const MembershipResponse membership = site.join_site(1).value();
  std::unique_ptr<Connection> connection = site.get_client_loop().open_connection({"a"});
  connection->set_handlers({[](const Message&) {}, [] {}});
  const auto send_request = [&]<typename Request>(const Request& request) {
    Bytes header;
    Encoder encoder(header, get_active_version());
    encoder.write_value(request);
    while (!header.empty() && input.ConsumeBool()) {
      header[input.ConsumeIntegralInRange<size_t>(0, header.size() - 1)] = input.ConsumeIntegral<char>();
    }
    site.get_client_loop().post_task([&connection, header, payload = encoder.take_payload()] {
      connection->send_message({Request::kType, 1, header, payload});
    });
  };

  for (int count = 0; count < 40 && input.remaining_bytes() != 0; ++count) {
    StorageStatus status = site.get_status();
    SiteView& view = status.view;
    const FencingToken writer = view.stream_writers.empty() ? FencingToken{} : view.stream_writers[0].token;
    const FencingToken page_writer =
        view.record.role == SiteRole::kEmpty ? FencingToken{view.record.revision} : view.applier.token;
    StreamPosition tail = status.streams[0].tail;
    const Checkpoint checkpoint{tail.scn, {tail, status.streams[1].tail}};
    const std::function<void()> actions[] = {
        [&] { send_request(JoinSite{{2}}); },
        [&] { send_request(RenewMembership{membership.incarnation}); },
        [&] { send_request(LeaveSite{membership.incarnation}); },
        [&] {
          send_request(SetSiteVerification{membership.incarnation, {1}});
        },
        [&] {
          view.record.role = static_cast<SiteRole>(input.ConsumeIntegralInRange(0, 3));
          send_request(UpdateSiteRecord{view.record});
        },
        [&] {
          send_request(OpenStream{0, writer});
        },
        [&] {
          Bytes frames;
          if (tail.scn != kMaxScn) append_test_frame(frames, 0, tail, input.ConsumeIntegral<uint16_t>());
          send_request(AppendFrames{0, writer, SharedBytes(frames)});
        },
        [&] {
          send_request(ReadFrames{0, status.streams[0].start.offset, 4096});
        },
        [&] {
          send_request(TruncateStreams{view.record.revision, status.checkpoint.starts});
        },
        [&] { send_request(make_standby_hold(tail.offset)); },
        [&] {
          send_request(ReadPages{{{1}, {2}}});
        },
        [&] {
          send_request(WritePages{page_writer, false, {{1}}, SharedBytes(Bytes(kPageSize, '\0'))});
        },
        [&] {
          send_request(ReadValues{{{{0, {68}}, 100}}});
        },
        [&] {
          send_request(ReleaseValues{page_writer,
                                     view.record.configuration.epoch,
                                     tail.scn,
                                     {{0, {}, {4096}}},
                                     view.record.revision,
                                     {{{1}, {3}}}});
        },
        [&] { send_request(ListSegments{}); },
        [&] {
          send_request(ReadSegment{{0, {}, {4096}}});
        },
        [&] {
          send_request(ListStoredPages{{{}, {3}}});
        },
        [&] { send_request(ReadCheckpoint{page_writer}); },
        [&] {
          send_request(WriteCheckpoint{page_writer, checkpoint});
        },
        [&] {
          send_request(ResetStreams{view.record.revision, checkpoint, input.ConsumeBool()});
        },
    };
    actions[input.ConsumeIntegralInRange<size_t>(0, std::size(actions) - 1)]();
    site.scheduler.run_for(input.ConsumeIntegral<uint8_t>() * 100us);
    REDOGUARD_CHECK(site.process->is_alive(), "{}", site.process->get_termination_reason());
  }
  REDOGUARD_CHECK(site.restart_storage(), "{}", site.process->get_termination_reason());
  const StorageStatus status = site.get_status();
  REDOGUARD_CHECK(site.read_stream(0, status.streams[0].start.offset).has_value());
}

}  // namespace
}  // namespace redoguard::storage

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  spdlog::set_level(spdlog::level::off);
  redoguard::storage::parse_redo({reinterpret_cast<const char*>(data), size});
  FuzzedDataProvider input(data, size);
  redoguard::storage::send_messages(input);
  return 0;
}
