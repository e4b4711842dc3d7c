#include "platform/io/io_runtime.h"

#include <fcntl.h>
#include <gmock/gmock.h>
#include <spawn.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/wait.h>

#include <asio/read.hpp>
#include <asio/write.hpp>
#include <future>
#include <thread>

#include "common/protocol/failure_timing.h"
#include "platform/config/files.h"
#include "platform/io/credentials.h"
#include "platform/io/handshake.h"
#include "platform/io/test_cluster.h"

namespace redoguard {
namespace {

using testing::ElementsAre;

constexpr Duration kTimeout = 60s;
const ProcessName kServerProcess{"a", InstanceId{1}};
const ProcessName kClientProcess{"a", InstanceId{2}};
const Address kServerAddress{"a", InstanceId{1}, Service::kWriter};

template <typename T>
T wait_for_value(std::promise<T>& promise) {
  std::future<T> future = promise.get_future();
  REDOGUARD_CHECK(future.wait_for(kTimeout) == std::future_status::ready);
  return future.get();
}

Bytes make_pattern(size_t size, uint64_t seed) {
  Bytes bytes(size, '\0');
  for (size_t index = 0; index < size; ++index) bytes[index] = static_cast<char>((index + seed) % 251);
  return bytes;
}

enum class Path : uint8_t { kLocal, kSocket, kTls };

class ConnectionTest : public testing::TestWithParam<Path> {
 protected:
  void SetUp() override {
    const Path path = GetParam();
    Config& config = cluster_.get_config();
    config.tls_on_loopback = path == Path::kTls;
    server_runtime_ = IoRuntime::create_for_process(config, kServerProcess).value();
    client_runtime_ = IoRuntime::create_for_process(config, kClientProcess).value();
    server_loop_ = &server_runtime_->create_loop("server");
    client_loop_ = &(path == Path::kLocal ? server_runtime_ : client_runtime_)->create_loop("client");
    client_ = client_loop_->open_connection(kServerAddress);
  }

  void TearDown() override { stop_threads(); }

  void listen_with_handlers(Connection::Handlers handlers) {
    listener_ = server_loop_->listen_for_service(Service::kWriter, [this, handlers](auto connection) {
      server_ = std::move(connection);
      server_->set_handlers(handlers);
    });
  }
  void start_threads() {
    server_runtime_->start_threads();
    client_runtime_->start_threads();
  }
  void stop_threads() {
    server_runtime_->stop_threads();
    client_runtime_->stop_threads();
  }

  TestCluster cluster_;
  std::unique_ptr<IoRuntime> server_runtime_;
  std::unique_ptr<IoRuntime> client_runtime_;
  EventLoop* server_loop_ = nullptr;
  EventLoop* client_loop_ = nullptr;
  std::unique_ptr<Listener> listener_;
  std::unique_ptr<Connection> server_;
  std::unique_ptr<Connection> client_;
};

TEST_P(ConnectionTest, EchoesMessagesOfAllSizesInOrder) {
  constexpr uint64_t kMessageCount = 1500;
  const auto get_header = [](uint64_t index) {
    return make_pattern(index % 500 == 7 ? 300000 : index % 50, index);
  };
  const auto get_payload = [](uint64_t index) {
    if (index == 700) return make_pattern(40 * kMebibyte, index);
    return make_pattern(index % 3 == 0 ? 0 : index * 7919 % (index % 20 == 1 ? 600000 : 9000), index);
  };
  uint64_t sent_count = 0;
  uint64_t received_count = 0;
  std::promise<size_t> final_queued_size;
  const auto send_messages = [&](uint64_t count) {
    for (; count > 0 && sent_count < kMessageCount; --count, ++sent_count) {
      client_->send_message({9, sent_count, get_header(sent_count), SharedBytes(get_payload(sent_count))});
    }
  };
  listen_with_handlers({[&](const Message& message) { server_->send_message(message); }});
  client_->set_handlers({[&](const Message& message) {
    EXPECT_EQ(message.type, 9);
    EXPECT_EQ(message.request_id, received_count);
    EXPECT_TRUE(message.header == get_header(received_count));
    EXPECT_TRUE(message.payload.get_span() == get_payload(received_count));
    if (++received_count == kMessageCount) final_queued_size.set_value(client_->get_queued_size());
    send_messages(received_count < 100 ? 1 : 2);
  }});
  send_messages(1);
  start_threads();
  EXPECT_LT(wait_for_value(final_queued_size), kMebibyte);
  stop_threads();
  EXPECT_EQ(client_->get_queued_size(), 0);
}

TEST_P(ConnectionTest, ClosesWhenNoServiceListens) {
  std::promise<void> closed;
  client_->set_handlers({[](const Message&) { FAIL(); }, [&] { closed.set_value(); }});
  client_->send_message({1});
  start_threads();
  wait_for_value(closed);
}

TEST_P(ConnectionTest, DestructionInsideCallbackStopsDeliveryAndClosesPeer) {
  int delivered_count = 0;
  std::promise<void> closed;
  listen_with_handlers({[&](const Message&) {
                          server_.reset();
                          ++delivered_count;
                        },
                        [] { FAIL(); }});
  client_->set_handlers({{}, [&] {
                           client_.reset();
                           closed.set_value();
                         }});
  for (int index = 0; index < 3; ++index) client_->send_message({1});
  start_threads();
  wait_for_value(closed);
  stop_threads();
  EXPECT_EQ(delivered_count, 1);
}

TEST_P(ConnectionTest, QueuedSizeCountsWhatAStalledReceiverHasNotTaken) {
  constexpr size_t kMessageCount = 200;
  std::promise<void> is_stalled;
  std::promise<void> may_continue;
  std::promise<void> is_complete;
  size_t received_count = 0;
  listen_with_handlers({[&](const Message&) {
    if (++received_count == 1) {
      is_stalled.set_value();
      wait_for_value(may_continue);
    }
    if (received_count == kMessageCount + 1) is_complete.set_value();
  }});
  client_->set_handlers({});
  client_->send_message({1});
  start_threads();
  wait_for_value(is_stalled);
  std::promise<size_t> queued_size;
  std::unique_ptr<Timer> timer;
  client_loop_->post_task([&] {
    const SharedBytes payload(Bytes(kMebibyte, 'x'));
    for (size_t index = 0; index < kMessageCount; ++index) client_->send_message({1, 0, {}, payload});
    timer = client_loop_->create_timer([&] { queued_size.set_value(client_->get_queued_size()); });
    timer->start_after(300ms);
  });
  EXPECT_GT(wait_for_value(queued_size), 100 * kMebibyte);
  may_continue.set_value();
  wait_for_value(is_complete);
  stop_threads();
}

INSTANTIATE_TEST_SUITE_P(AllPaths, ConnectionTest, testing::Values(Path::kLocal, Path::kSocket, Path::kTls));

class AuthenticationTest : public testing::Test {
 protected:
  void TearDown() override { server_runtime_->stop_threads(); }

  void start_server() {
    server_runtime_ = IoRuntime::create_for_process(cluster_.get_config(), kServerProcess).value();
    listener_ = server_runtime_->create_loop("server").listen_for_service(
        Service::kWriter, [this](auto) { ++accepted_count_; });
    server_runtime_->start_threads();
  }

  // The server closes each connection that it accepts.
  bool is_accepted(const Config& client_config, const Address& address = kServerAddress) {
    const int previous_count = accepted_count_;
    const auto runtime = IoRuntime::create_for_client(client_config).value();
    std::promise<void> closed;
    const auto connection = runtime->create_loop("client").open_connection(address);
    connection->set_handlers({{}, [&] { closed.set_value(); }});
    runtime->start_threads();
    wait_for_value(closed);
    runtime->stop_threads();
    return accepted_count_ > previous_count;
  }

  TestCluster cluster_;
  TestCluster other_cluster_;
  std::unique_ptr<IoRuntime> server_runtime_;
  std::unique_ptr<Listener> listener_;
  std::atomic<int> accepted_count_ = 0;
};

TEST_F(AuthenticationTest, RefusesAnotherSecret) {
  start_server();
  Config config = cluster_.get_config();
  EXPECT_TRUE(is_accepted(config));
  config.credentials.cluster_secret = other_cluster_.get_config().credentials.cluster_secret;
  EXPECT_FALSE(is_accepted(config));
}

TEST_F(AuthenticationTest, RefusesPlaintextAndForeignCertificatesWhereTlsIsRequired) {
  Config plaintext_config = cluster_.get_config();
  cluster_.get_config().tls_on_loopback = true;
  start_server();
  Config config = cluster_.get_config();
  EXPECT_TRUE(is_accepted(config));
  EXPECT_FALSE(is_accepted(plaintext_config));
  const CredentialFiles& foreign = other_cluster_.get_config().credentials;
  Config foreign_authority_config = config;
  // The server asks this client for no certificate, so only the client can refuse.
  foreign_authority_config.credentials = make_credential_files(foreign.directory / "backup");
  ASSERT_TRUE(create_backup_credentials(config.credentials, foreign.directory / "backup"));
  foreign_authority_config.credentials.authority_certificate = foreign.authority_certificate;
  EXPECT_FALSE(is_accepted(foreign_authority_config));
  ASSERT_TRUE(write_private_file(foreign.authority_certificate,
                                 read_small_file(foreign.authority_certificate).value() +
                                     read_small_file(config.credentials.authority_certificate).value()));
  config.credentials.authority_certificate = foreign.authority_certificate;
  config.credentials.certificate = foreign.certificate;
  config.credentials.key = foreign.key;
  EXPECT_FALSE(is_accepted(config));
}

TEST_F(AuthenticationTest, RefusesAConnectionMeantForAnotherProcess) {
  start_server();
  Config config = cluster_.get_config();
  config.sites[0].instances[1].port = config.sites[0].instances[0].port;
  EXPECT_FALSE(is_accepted(config, {"a", InstanceId{2}, Service::kWriter}));
  EXPECT_FALSE(is_accepted(config, {"z", InstanceId{1}, Service::kWriter}));
}

TEST_F(AuthenticationTest, RefusesAClientThatReturnsTheServerProof) {
  start_server();
  asio::io_context context;
  TcpSocket socket(context);
  socket.connect({asio::ip::address_v4::loopback(), cluster_.get_config().sites[0].instances[0].port});
  const Hello hello = make_hello(kServerProcess, Service::kWriter);
  asio::write(socket, asio::buffer(&hello, sizeof(hello)));
  std::array<char, sizeof(Nonce) + sizeof(ClusterVersionRange) + kMaxSecretCount * sizeof(Digest)>
      challenge{};
  asio::read(socket, asio::buffer(challenge));
  asio::write(socket, asio::buffer(challenge) + (challenge.size() - sizeof(Digest)));
  std::error_code error;
  socket.read_some(asio::buffer(challenge), error);
  EXPECT_EQ(error, asio::error::eof);
  EXPECT_EQ(accepted_count_, 0);
}

TEST_F(AuthenticationTest, RequiresTlsFromOtherHosts) {
  start_server();
  const auto authenticator = Authenticator::load_credentials(cluster_.get_config()).value();
  const Hello hello = make_hello(kServerProcess, Service::kWriter);
  EXPECT_TRUE(authenticator->check_hello(hello, kServerProcess, asio::ip::address_v4::loopback()));
  EXPECT_FALSE(authenticator->check_hello(hello, kServerProcess, asio::ip::make_address("192.0.2.1")));
}

TEST_F(AuthenticationTest, IdleConnectionsDoNotKeepAClientOut) {
  rlimit limit{};
  ASSERT_EQ(getrlimit(RLIMIT_NOFILE, &limit), 0);
  limit.rlim_cur = limit.rlim_max;
  ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &limit), 0);
  start_server();
  asio::io_context context;
  std::vector<TcpSocket> sockets;
  while (sockets.size() < 1100) {
    sockets.emplace_back(context).connect(
        {asio::ip::address_v4::loopback(), cluster_.get_config().sites[0].instances[0].port});
  }
  EXPECT_TRUE(is_accepted(cluster_.get_config()));
  // The client has not waited for the timeout of the idle connections.
  TcpSocket& idle_socket = sockets[200];
  idle_socket.non_blocking(true);
  std::array<char, 1> buffer{};
  std::error_code error;
  idle_socket.read_some(asio::buffer(buffer), error);
  EXPECT_EQ(error, asio::error::would_block);
}

TEST(CredentialsTest, RenewalRefusesTheFilesOfAnotherCluster) {
  TestCluster cluster;
  TestCluster other_cluster;
  const CredentialFiles& foreign = other_cluster.get_config().credentials;
  std::vector<Config> configs(3, cluster.get_config());
  configs[0].credentials.key = foreign.key;
  configs[1].credentials.authority_key = configs[2].credentials.authority_key = foreign.authority_key;
  configs[2].credentials.authority_certificate = foreign.authority_certificate;
  for (const Config& config : configs) {
    const std::string certificate = read_small_file(config.credentials.certificate).value();
    EXPECT_FALSE(renew_certificate(config));
    EXPECT_EQ(read_small_file(config.credentials.certificate).value(), certificate);
  }
}

TEST(CredentialsTest, RenewalByRootKeepsTheOwner) {
  if (geteuid() != 0) GTEST_SKIP() << "changing the owner needs root";
  constexpr uid_t kOwnerId = 65534;
  TestCluster cluster;
  const char* certificate_file = cluster.get_config().credentials.certificate.c_str();
  ASSERT_EQ(chown(certificate_file, kOwnerId, kOwnerId), 0);
  ASSERT_TRUE(renew_certificate(cluster.get_config()));
  struct stat status {};
  ASSERT_EQ(stat(certificate_file, &status), 0);
  EXPECT_EQ(status.st_uid, kOwnerId);
}

TEST(CredentialsTest, ArePrivateAndNeverReplaced) {
  TestCluster cluster;
  const Config& config = cluster.get_config();
  using std::filesystem::perms;
  EXPECT_EQ(std::filesystem::status(config.credentials.directory).permissions(), perms::owner_all);
  for (const auto& entry : std::filesystem::directory_iterator(config.credentials.directory)) {
    EXPECT_EQ(entry.status().permissions(), perms::owner_read | perms::owner_write) << entry.path();
  }
  const std::string secret = read_small_file(config.credentials.cluster_secret).value();
  EXPECT_FALSE(create_credentials(config).value());
  EXPECT_EQ(read_small_file(config.credentials.cluster_secret).value(), secret);
  std::filesystem::permissions(config.credentials.cluster_secret, perms::others_read,
                               std::filesystem::perm_options::add);
  EXPECT_THAT(IoRuntime::create_for_client(config).error().message, testing::HasSubstr("chmod 600"));
}

// posix_spawn keeps the caller in state D, as a wait for mmap_lock does, while the child waits to open
// `fifo`. With clone, ThreadSanitizer would block all other threads for that time.
void wait_uninterruptibly(const std::filesystem::path& fifo) {
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_addopen(&actions, STDIN_FILENO, fifo.c_str(), O_RDONLY, 0);
  std::string program = "/bin/true";
  const std::array<char*, 2> arguments = {program.data(), nullptr};
  pid_t child = 0;
  const int error_number = posix_spawn(&child, program.c_str(), &actions, nullptr, arguments.data(), environ);
  REDOGUARD_CHECK(error_number == 0, "errno={}", error_number);
  posix_spawn_file_actions_destroy(&actions);
  waitpid(child, nullptr, 0);
}

TEST(LoopThreadTest, UninterruptibleWaitCountsAsBlockingOnlyAfterItsTimeout) {
  TestCluster cluster;
  const auto runtime = IoRuntime::create_for_client(cluster.get_config()).value();
  EventLoop& loop = runtime->create_loop("waiting");
  std::promise<TimePoint> started;
  std::atomic<bool> has_finished = false;
  const std::filesystem::path fifo = cluster.get_config().credentials.directory / "fifo";
  ASSERT_EQ(mkfifo(fifo.c_str(), 0600), 0);
  loop.post_task([&] {
    started.set_value(loop.get_time());
    wait_uninterruptibly(fifo);
    has_finished = true;
  });
  runtime->start_threads();
  const TimePoint start_time = wait_for_value(started);
  const std::jthread fifo_writer([&] {
    std::this_thread::sleep_for(failure_timing::kMemoryWaitTimeout + 2s);
    close(open(fifo.c_str(), O_WRONLY));
  });
  while (loop.get_cpu_time_if_runnable()) std::this_thread::sleep_for(10ms);
  EXPECT_FALSE(has_finished);
  EXPECT_GE(loop.get_time() - start_time, failure_timing::kMemoryWaitTimeout);
  runtime->stop_threads();
}

TEST(TimerTest, FollowsTheLatestSchedule) {
  TestCluster cluster;
  const auto runtime = IoRuntime::create_for_client(cluster.get_config()).value();
  EventLoop& loop = runtime->create_loop("timers");
  std::vector<std::string> events;
  std::promise<TimePoint> finish_time;
  const auto cancelled = loop.create_timer([&] { events.emplace_back("cancelled"); });
  const auto advanced = loop.create_timer([&] { events.emplace_back("advanced"); });
  const auto immediate = loop.create_timer([&] {
    events.emplace_back("immediate");
    advanced->start_after(1ms);
  });
  std::unique_ptr<Timer> postponed = loop.create_timer([&] {
    if (events.size() < 3) return postponed->start_after(1ms);
    postponed.reset();
    finish_time.set_value(loop.get_time());
  });
  const TimePoint start_time = loop.get_time();
  loop.post_task([&] {
    advanced->start_after(1h);
    cancelled->start_after(1ms);
    cancelled->start_after(0ns);
    cancelled->cancel_schedule();
    postponed->start_after(1ms);
    postponed->start_after(30ms);
    immediate->start_after(0ns);
  });
  loop.post_task([&] { events.emplace_back("task"); });
  runtime->start_threads();
  EXPECT_GE(wait_for_value(finish_time) - start_time, 30ms);
  runtime->stop_threads();
  EXPECT_THAT(events, ElementsAre("task", "immediate", "advanced"));
  EXPECT_FALSE(advanced->is_scheduled());
}

}  // namespace
}  // namespace redoguard
