#include "query/pgwire/client_socket.h"

#include <gtest/gtest.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include "query/session/errors.h"

namespace redoguard {
namespace {

// If the send at the deadline filled that space, a client that reads nothing would get a second timeout.
TEST(ClientSocketTest, FillsSpaceThatCausesNoEventLongBeforeTheStallTimeout) {
  constexpr Duration kStallTimeout = 60s;
  std::array<int, 2> descriptors{};
  ASSERT_EQ(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, descriptors.data()), 0);
  const OwnedDescriptor client(descriptors[1]);
  const auto get_unread_size = [&] {
    int size = 0;
    EXPECT_EQ(ioctl(client.get_number(), FIONREAD, &size), 0);
    return size;
  };
  FiberScheduler scheduler;
  scheduler.post_fiber([&] {
    ClientSocket socket{OwnedDescriptor(descriptors[0])};
    try {
      socket.send_bytes(Bytes(16 * kMebibyte, 'x'), kStallTimeout);
    } catch (const ConnectionClosed&) {
      ADD_FAILURE() << "the stall timeout has expired";
    }
  });
  scheduler.post_fiber([&] {
    const auto sleep_briefly = [] { Fiber::get_current().wait_for_wake(TimePoint::clock::now() + 10ms); };
    while (get_unread_size() == 0) sleep_briefly();
    sleep_briefly();
    // Linux reports a writable socket only once three quarters of its buffer are free.
    Bytes buffer(get_unread_size() / 2, 0);
    EXPECT_EQ(recv(client.get_number(), buffer.data(), buffer.size(), 0), std::ssize(buffer));
    const int remaining_size = get_unread_size();
    const TimePoint deadline = TimePoint::clock::now() + kStallTimeout / 2;
    while (get_unread_size() == remaining_size && TimePoint::clock::now() < deadline) sleep_briefly();
    EXPECT_GT(get_unread_size(), remaining_size);
    scheduler.request_stop();
  });
  scheduler.run_loop();
}

}  // namespace
}  // namespace redoguard
