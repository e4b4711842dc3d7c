#include "cluster/storage/test_fixture.h"
#include "common/protocol/probe_messages.h"

namespace redoguard::storage {
namespace {

using DataFileProbeTest = StandbyTest;

TEST_F(DataFileProbeTest, FailsWhileAWriteHangs) {
  site.stalled_files = {"double-write"};
  site.start_request(make_page_write({{1}}, 1));
  site.scheduler.run_for(1s);
  EXPECT_TRUE(site.send_request(ProbeDataFiles{}));
  site.scheduler.run_for(5s);
  EXPECT_EQ(get_error_code(site.send_request(ProbeDataFiles{})), ErrorCode::kUnavailable);
}

TEST_F(DataFileProbeTest, FailsWhileAReadOfAnotherPageHangs) {
  const PageId page_id{site.settings.data_file_size / kPageSize};
  ASSERT_TRUE(site.send_request(make_page_write({page_id}, 1)));
  site.stalled_files = {"data-000001"};
  site.start_request(ReadPages{{page_id}});
  site.scheduler.run_for(1s);
  site.stalled_files.clear();
  EXPECT_TRUE(site.send_request(ProbeDataFiles{}));
  site.scheduler.run_for(5s);
  EXPECT_EQ(get_error_code(site.send_request(ProbeDataFiles{})), ErrorCode::kUnavailable);
}

}  // namespace
}  // namespace redoguard::storage
