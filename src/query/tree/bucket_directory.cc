#include "query/tree/bucket_directory.h"

#include "common/base/check.h"

namespace redoguard {
namespace {

struct SortedRunHeader {
  uint16_t filter_offset;
  uint16_t filter_size;
  uint16_t page_count;
  uint8_t probe_count;
  uint8_t unused;
};

struct DirectoryHeader {
  PageType type;
  uint8_t run_count;
  uint16_t section_count;
  uint32_t unused;
  uint64_t tree_stamp;
  std::array<SortedRunHeader, kMaxSortedRunCount> sorted_runs;
};
static_assert(sizeof(DirectoryHeader) == 144 && offsetof(DirectoryHeader, tree_stamp) == kTreeStampOffset);

struct EncodedLink {
  uint64_t bound_end : 16;  // Relative to the first bound.
  uint64_t needs_merge : 1;
  uint64_t page : 47;
};
static_assert(sizeof(EncodedLink) == 8);

EncodedLink load_link(const char* links, size_t index) {
  return load_unaligned<EncodedLink>(links + index * sizeof(EncodedLink));
}

SortedRunHeader load_run_header(const Page& page, size_t run_index) {
  return load_field<SortedRunHeader>(
      page, offsetof(DirectoryHeader, sorted_runs) + run_index * sizeof(SortedRunHeader));
}

size_t get_links_size(const std::vector<PageLink>& links) {
  size_t size = links.size() * sizeof(EncodedLink);
  for (size_t index = 1; index < links.size(); ++index) size += links[index].lower_bound.size();
  return size;
}

void append_links(const std::vector<PageLink>& links, Bytes& body) {
  Bytes bounds;
  for (const PageLink& link : links) {
    if (&link != &links.front()) bounds += link.lower_bound;
    body += get_object_bytes(EncodedLink{bounds.size(), link.needs_merge, link.page_id.value});
  }
  body += bounds;
}

}  // namespace

size_t SortedRun::get_encoded_size() const { return filter_blocks.size() + get_links_size(pages); }

size_t BucketDirectory::get_encoded_size() const {
  size_t size = sizeof(DirectoryHeader) + get_links_size(sections);
  for (const SortedRun& sorted_run : sorted_runs) size += sorted_run.get_encoded_size();
  return size;
}

bool BucketDirectory::fits_into_page() const {
  return sorted_runs.size() <= kMaxSortedRunCount && get_encoded_size() <= kPageBodySize;
}

size_t BucketDirectory::count_row_pages() const {
  size_t count = 0;
  for (const SortedRun& sorted_run : sorted_runs) count += sorted_run.pages.size();
  return count;
}

PageId PageList::get_page_id(size_t index) const { return {load_link(links_, index).page}; }

ByteSpan PageList::get_lower_bound(size_t index) const {
  if (index == 0) return {};
  const char* bounds = links_ + count_ * sizeof(EncodedLink);
  return {bounds + load_link(links_, index - 1).bound_end, bounds + load_link(links_, index).bound_end};
}

size_t PageList::find_index(const SearchKey& search) const {
  size_t begin = 0;
  for (size_t end = count_; end - begin > 1;) {
    const size_t middle = (begin + end) / 2;
    const int order = get_lower_bound(middle).compare(search.key);
    (order < 0 || (order == 0 && !search.is_before) ? begin : end) = middle;
  }
  return begin;
}

std::vector<PageLink> PageList::decode_links() const {
  std::vector<PageLink> links;
  links.reserve(count_);
  for (size_t index = 0; index < count_; ++index)
    links.push_back(
        {Bytes(get_lower_bound(index)), get_page_id(index), load_link(links_, index).needs_merge != 0});
  return links;
}

PageList DirectoryPage::get_sections() const {
  return {page_->body + sizeof(DirectoryHeader),
          load_field<uint16_t>(*page_, offsetof(DirectoryHeader, section_count))};
}

size_t DirectoryPage::get_run_count() const {
  return load_field<uint8_t>(*page_, offsetof(DirectoryHeader, run_count));
}

PageList DirectoryPage::get_row_pages(size_t run_index) const {
  const SortedRunHeader header = load_run_header(*page_, run_index);
  return {page_->body + header.filter_offset + header.filter_size, header.page_count};
}

KeyFilter DirectoryPage::get_filter(size_t run_index) const {
  const SortedRunHeader header = load_run_header(*page_, run_index);
  return {{page_->body + header.filter_offset, header.filter_size}, header.probe_count};
}

BucketDirectory DirectoryPage::decode_directory() const {
  BucketDirectory directory{get_sections().decode_links()};
  for (size_t index = 0; index < get_run_count(); ++index) {
    const KeyFilter filter = get_filter(index);
    directory.sorted_runs.push_back(
        {get_row_pages(index).decode_links(), Bytes(filter.blocks), filter.probe_count});
  }
  return directory;
}

std::optional<DirectoryPage> read_directory(const RunContext& run, const TreeId& tree, PageId page_id) {
  const Page* page = check_tree_page(run, run.pages.read_page(page_id), page_id, PageType::kDirectory, tree);
  return page == nullptr ? std::nullopt : std::optional(DirectoryPage(*page));
}

void write_directory(const RunContext& run, const TreeId& tree, PageId page_id, const Page& page,
                     const BucketDirectory& directory) {
  REDOGUARD_CHECK(directory.fits_into_page(), "page_id={} size={}", page_id, directory.get_encoded_size());
  DirectoryHeader header{.type = PageType::kDirectory,
                         .run_count = static_cast<uint8_t>(directory.sorted_runs.size()),
                         .section_count = static_cast<uint16_t>(directory.sections.size()),
                         .tree_stamp = tree.stamp};
  Bytes body(sizeof(header), '\0');
  append_links(directory.sections, body);
  for (size_t index = 0; const SortedRun& sorted_run : directory.sorted_runs) {
    header.sorted_runs[index++] = {static_cast<uint16_t>(body.size()),
                                   static_cast<uint16_t>(sorted_run.filter_blocks.size()),
                                   static_cast<uint16_t>(sorted_run.pages.size()), sorted_run.probe_count};
    body += sorted_run.filter_blocks;
    append_links(sorted_run.pages, body);
  }
  store_unaligned(body.data(), header);
  NodeEditor(run.pages, page_id, page).write_differences(page.body, body);
}

}  // namespace redoguard
