#include "platform/io/rotation.h"

#include <gmock/gmock.h>

#include "common/protocol/process_messages.h"
#include "platform/config/files.h"
#include "platform/io/blocking_client.h"
#include "platform/io/certificates.h"
#include "platform/io/test_cluster.h"

namespace redoguard {
namespace {

Result<> accept_step(const CredentialFiles& /*next_files*/) { return {}; }
Result<> refuse_step(const CredentialFiles& /*next_files*/) {
  return make_error(ErrorCode::kConflict, "refused");
}

class RotationTest : public testing::Test {
 protected:
  RotationTest() { config_.tls_on_loopback = true; }

  // Returns a configuration with a copy of the current credentials.
  Config copy_credentials() {
    Config copy = config_;
    copy.credentials = make_credential_files(files_.directory.parent_path() / std::to_string(++copy_count_));
    std::filesystem::copy(files_.directory, copy.credentials.directory);
    return copy;
  }

  static bool can_connect(const Config& client_config, const Config& server_config) {
    const auto runtime = IoRuntime::create_for_process(server_config, {"a"}).value();
    RpcServer server(runtime->create_loop("server"), Service::kProcess);
    server.handle_request<GetProcessDescription>(
        [&](auto, auto responder) { server.send_response(responder, ProcessDescription{}); });
    runtime->start_threads();
    const auto response = BlockingClient::create_client(client_config)
                              .value()
                              ->send_request({"a", {}, Service::kProcess}, GetProcessDescription{}, 60s);
    runtime->stop_threads();
    return response.has_value();
  }

  static void expect_compatible_steps(const std::vector<Config>& steps) {
    for (size_t index = 1; index < steps.size(); ++index) {
      EXPECT_TRUE(can_connect(steps[index - 1], steps[index])) << index;
      EXPECT_TRUE(can_connect(steps[index], steps[index - 1])) << index;
    }
    EXPECT_FALSE(can_connect(steps.front(), steps.back()));
    EXPECT_FALSE(can_connect(steps.back(), steps.front()));
  }

  TestCluster cluster_;
  Config& config_ = cluster_.get_config();
  const CredentialFiles& files_ = config_.credentials;
  int copy_count_ = 0;
};

TEST_F(RotationTest, ConsecutiveSecretStepsAcceptEachOther) {
  const std::string salt_secret = read_salt_secret(files_).value();
  std::vector<Config> steps{copy_credentials()};
  EXPECT_FALSE(retire_previous_secret(files_, accept_step));
  ASSERT_TRUE(add_next_secret(files_));
  steps.push_back(copy_credentials());
  ASSERT_TRUE(add_next_secret(files_));
  EXPECT_FALSE(retire_previous_secret(files_, refuse_step));
  ASSERT_TRUE(retire_previous_secret(files_, accept_step));
  steps.push_back(copy_credentials());
  expect_compatible_steps(steps);
  ASSERT_TRUE(add_next_secret(files_));
  EXPECT_EQ(read_salt_secret(files_).value(), salt_secret);
}

TEST_F(RotationTest, ConsecutiveAuthorityStepsAcceptEachOther) {
  const std::string first_key = read_small_file(files_.key).value();
  std::vector<Config> steps{copy_credentials()};
  EXPECT_FALSE(use_next_authority(config_, accept_step));
  ASSERT_TRUE(add_next_authority(files_));
  ASSERT_TRUE(renew_certificate(config_));
  steps.push_back(copy_credentials());
  EXPECT_FALSE(use_next_authority(config_, refuse_step));
  EXPECT_FALSE(retire_previous_authority(files_, accept_step));
  ASSERT_TRUE(use_next_authority(config_, accept_step));
  ASSERT_TRUE(renew_certificate(config_));
  steps.push_back(copy_credentials());
  EXPECT_FALSE(retire_previous_authority(files_, refuse_step));
  ASSERT_TRUE(retire_previous_authority(files_, accept_step));
  steps.push_back(copy_credentials());
  expect_compatible_steps(steps);
  EXPECT_NE(read_small_file(files_.key).value(), first_key);
  EXPECT_EQ(read_keys(files_.authority_key)->size(), 1);
}

TEST_F(RotationTest, StepThatWasInterruptedBetweenCertificateAndKeyFinishes) {
  ASSERT_TRUE(add_next_authority(files_));
  const Config previous = copy_credentials();
  ASSERT_TRUE(use_next_authority(config_, accept_step));
  ASSERT_TRUE(write_private_file(files_.key, read_small_file(previous.credentials.key).value()));
  EXPECT_FALSE(IoRuntime::create_for_client(config_));
  ASSERT_TRUE(use_next_authority(config_, refuse_step));
  EXPECT_TRUE(can_connect(config_, previous));
}

TEST_F(RotationTest, ReloadRefusesACertificateOfAnUntrustedAuthority) {
  const auto runtime = IoRuntime::create_for_client(config_).value();
  const std::string digest = runtime->get_credentials_digest();
  ASSERT_TRUE(write_private_file(files_.authority_certificate, format_pem(generate_authority().certificate)));
  const Result<> result = runtime->reload_credentials();
  EXPECT_THAT(result ? "" : result.error().message, testing::HasSubstr("does not verify against"));
  EXPECT_EQ(runtime->get_credentials_digest(), digest);
}

}  // namespace
}  // namespace redoguard
