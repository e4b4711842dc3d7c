#pragma once

// The entries of CommitPointPublished::changes: an entry of a change list, and then the first `stream_count`
// SCNs of the record's dependency vector.

#include "common/redo/change_list.h"

namespace redoguard {

struct PublishedChange {
  Scn scn;
  PageChange change;
  ByteSpan dependencies;
  ByteSpan bytes;  // The whole entry.

  // A format stands for any change whose content the list omits.
  [[nodiscard]] bool has_content() const { return change.header.is_format == 0; }
};

// `dependencies` points to an unaligned ScnVector.
inline void append_published_change(Bytes& list, Scn scn, const PageChange& change, const char* dependencies,
                                    StreamIndex stream_count, bool omits_content = false) {
  const PageChange placeholder{{.page_id = change.header.page_id, .is_format = 1}};
  append_listed_change(list, scn, omits_content || change.header.is_format != 0 ? placeholder : change);
  list.append(dependencies, stream_count * sizeof(Scn));
}

// Removes the first entry from `list`, which starts with a whole entry.
inline PublishedChange take_published_change(ByteSpan& list, StreamIndex stream_count) {
  const char* start = list.data();
  const auto [scn, change] = take_listed_change(list);
  const ByteSpan dependencies = list.substr(0, stream_count * sizeof(Scn));
  list.remove_prefix(dependencies.size());
  return {scn, change, dependencies, {start, list.data()}};
}

}  // namespace redoguard
