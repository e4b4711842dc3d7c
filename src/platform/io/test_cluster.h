#pragma once

#include <cstdlib>

#include "common/base/check.h"
#include "platform/io/credentials.h"
#include "platform/io/socket_stream.h"

namespace redoguard {

// For tests: credentials in a temporary directory, and site "a" with two instances on free loopback ports.
class TestCluster {
 public:
  TestCluster() {
    std::string directory = std::filesystem::temp_directory_path() / "redoguard-XXXXXX";
    REDOGUARD_CHECK(::mkdtemp(directory.data()) != nullptr);
    directory_ = directory;
    config_.credentials = make_credential_files(directory_ / "credentials");
    config_.sites.push_back({.name = "a", .storage = {"127.0.0.1", reserve_port()}});
    for (int index = 0; index < 2; ++index)
      config_.sites[0].instances.push_back({"127.0.0.1", reserve_port()});
    REDOGUARD_CHECK(create_credentials(config_));
  }
  ~TestCluster() { std::filesystem::remove_all(directory_); }
  TestCluster(const TestCluster&) = delete;
  TestCluster& operator=(const TestCluster&) = delete;

  [[nodiscard]] Config& get_config() { return config_; }

  // A bound socket that does not listen keeps the port from other processes, and lets a listener share it.
  uint16_t reserve_port() {
    TcpSocket& socket = reservations_.emplace_back(context_, asio::ip::tcp::v4());
    socket.set_option(TcpSocket::reuse_address(true));
    socket.bind({asio::ip::address_v4::loopback(), 0});
    return socket.local_endpoint().port();
  }

 private:
  std::filesystem::path directory_;
  Config config_;
  asio::io_context context_;
  std::vector<TcpSocket> reservations_;
};

}  // namespace redoguard
