#include "testing/simulation/frame_checker.h"

#include "common/protocol/storage_messages.h"
#include "common/redo/record_compression.h"

namespace redoguard {
namespace {

void check_frame(const Host& writer, const Frame& frame, ByteSpan records, const FrameHeader& previous) {
  if (frame.header.values_size > 0 && frame.header.previous_checksum == previous.checksum &&
      frame.header.last_scn == previous.last_scn) {
    throw Violation("values without a new SCN: host={} scn={}", writer.get_name(), previous.last_scn);
  }
  while (!records.empty()) {
    const RecordHeader record = take_record(records).header;
    if (record.dependencies.get_maximum() <= record.scn) continue;
    throw Violation("record below its dependency: host={} scn={} dependency_scn={}", writer.get_name(),
                    record.scn, record.dependencies.get_maximum());
  }
}

}  // namespace

void check_appended_frames(Network& network) {
  network.add_observer([last_headers = std::map<std::pair<std::string, StreamIndex>, FrameHeader>()](
                           const Host& source, const Host&, const Message& message) mutable {
    if (message.type != AppendFrames::kType) return;
    for (ByteSpan frames = message.payload.get_span(); !frames.empty();) {
      const Frame frame = take_frame(frames);
      check_frame(source, frame, extract_records(frame, message.payload).value().get_span(),
                  std::exchange(last_headers[{source.site, frame.header.stream}], frame.header));
    }
  });
}

void observe_part_markers(Network& network, PartMarkerObserver observer) {
  network.add_observer(
      [observer = std::move(observer)](const Host& source, const Host&, const Message& message) {
        if (message.type != AppendFrames::kType) return;
        for (ByteSpan frames = message.payload.get_span(); !frames.empty();) {
          const SharedBytes records = extract_records(take_frame(frames), message.payload).value();
          for (ByteSpan remaining = records.get_span(); !remaining.empty();) {
            if (const auto marker = find_part_marker(take_record(remaining))) observer(source, *marker);
          }
        }
      });
}

void check_rollback_parts(Network& network) {
  observe_part_markers(network, [is_rollback_by_scn = std::map<Scn, bool>()](
                                    const Host& source, const PartMarker& marker) mutable {
    // Only the frames of an ingest are known to be accepted by the primary's storage.
    if (source.instance != InstanceId{} || (marker.kind == PartMarker::Kind::kPart && !marker.is_rollback))
      return;
    if (is_rollback_by_scn.emplace(marker.first_scn, marker.is_rollback).first->second != marker.is_rollback)
      throw Violation("transaction with a final record and a rollback part: first_scn={}", marker.first_scn);
  });
}

void record_frame_times(Network& network, History& history) {
  network.add_observer([&history](const Host& source, const Host&, const Message& message) {
    // Storage may refuse the frames of an instance, but those of an ingest were accepted by the primary.
    if (message.type != AppendFrames::kType || source.instance != InstanceId{}) return;
    for (ByteSpan frames = message.payload.get_span(); !frames.empty();) {
      const FrameHeader header = take_frame(frames).header;
      WallTime& time = history.frame_times[header.last_scn];
      time = std::max(time, header.time);
    }
  });
}

}  // namespace redoguard
