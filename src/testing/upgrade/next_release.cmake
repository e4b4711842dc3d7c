# Copies the source file INPUT to OUTPUT with the changes of redoguard_next. README.md describes them.
file(READ ${INPUT} content)
cmake_path(GET INPUT FILENAME name)

function(replace_text pattern replacement)
  if(NOT content MATCHES "${pattern}")
    message(FATAL_ERROR "${INPUT} no longer matches: ${pattern}")
  endif()
  string(REGEX REPLACE "${pattern}" "${replacement}" content "${content}")
  set(content "${content}" PARENT_SCOPE)
endfunction()

set(next_version "1000")
if(name STREQUAL release_versions.cc)
  replace_text("newest=\\*/[0-9]+" "newest=*/${next_version}")
elseif(name STREQUAL messages.h)
  replace_text("(\nstruct OpenIngest {[^}]*)};" "\\1  Since<${next_version}, uint64_t> marker;\n};")
elseif(name STREQUAL receiver.cc)
  replace_text("(OpenIngest request{[^;]*;)" "\\1 request.marker.value = 42;")
elseif(name STREQUAL redo_ingest.cc)
  replace_text("(void RedoIngest::open_session[^{]*{)"
               "\\1 spdlog::info(\"OpenIngest marker={}\", request.marker.value);")
  string(PREPEND content "#include <spdlog/spdlog.h>\n")
elseif(name STREQUAL tail_recorder.cc)
  replace_text("(namespace redoguard::storage {)" "\\1
struct StoredTails {
  Since<${next_version}, WallTime> time;
  std::vector<StreamPosition> tails;
};

// The size of the record tells its version.
static Result<std::vector<StreamPosition>> decode_tails(ByteSpan body) {
  const bool is_previous = body.size() == encode_value(std::vector<StreamPosition>(kMaxStreamCount)).size();
  return decode_value<StoredTails>(body, {}, is_previous ? get_process_versions().get_range().oldest : ${next_version})
      .map([](const StoredTails& stored) { return stored.tails; });
}
")
  replace_text("decode_value<std::vector<StreamPosition>>\\(envelope->body\\)" "decode_tails(envelope->body)")
  replace_text("encode_value\\(recorded_tails_\\)"
               "encode_value(StoredTails{{disk_.get_loop().get_wall_time()}, recorded_tails_}, get_active_version())")
endif()
file(WRITE ${OUTPUT} "${content}")
