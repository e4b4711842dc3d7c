#include "platform/object_store/s3_settings.h"

#include <gmock/gmock.h>

#include <map>

#include "platform/config/files.h"

namespace redoguard {
namespace {

Result<S3Settings> load_from_variables(std::map<std::string, std::string> variables) {
  variables["HOME"] = "/nonexistent";
  return load_s3_settings([&](const char* name) { return variables[name]; });
}

TEST(S3SettingsTest, ParsesUrls) {
  EXPECT_EQ(parse_s3_url("s3://bucket//a b/c/")->prefix, "a b/c/");
  EXPECT_EQ(parse_s3_url("s3://bucket/")->format_url(), "s3://bucket");
  for (const char* url :
       {"", "s3://", "s3:///bucket", "s3://Bucket", "s3://host:9000/bucket", "s3://bucket/../other"})
    EXPECT_FALSE(parse_s3_url(url)) << url;
}

TEST(S3SettingsTest, HasNoDefaultEndpointOrCredentials) {
  EXPECT_THAT(
      load_from_variables({{"AWS_ACCESS_KEY_ID", "a"}, {"AWS_SECRET_ACCESS_KEY", "b"}}).error().message,
      testing::HasSubstr("AWS_ENDPOINT_URL"));
  EXPECT_THAT(load_from_variables({{"AWS_ENDPOINT_URL", "http://127.0.0.1:1"}}).error().message,
              testing::HasSubstr("no credentials"));
}

TEST(S3SettingsTest, VariablesPrecedeTheProfile) {
  const std::string file = fmt::format("{}/aws-config-{}", testing::TempDir(), ::getpid());
  ASSERT_TRUE(write_private_file(
      file,
      "[default]\nregion = other\n[profile backup]\ns3 =\n  region = nested\nregion = eu\r\n"
      "endpoint_url=http://127.0.0.1:1/\naws_access_key_id = a\naws_secret_access_key = "
      "b=\naws_session_token = c\n"));
  std::map<std::string, std::string> variables{{"AWS_CONFIG_FILE", file}, {"AWS_PROFILE", "backup"}};
  EXPECT_THAT(load_from_variables(variables).value(),
              testing::FieldsAre("http://127.0.0.1:1", "eu", "a", "b=", "c", "", 60s));
  variables.insert({{"AWS_ACCESS_KEY_ID", "d"}, {"AWS_SECRET_ACCESS_KEY", "e"}, {"AWS_REGION", "cn"}});
  EXPECT_THAT(load_from_variables(variables).value(),
              testing::FieldsAre("http://127.0.0.1:1", "cn", "d", "e", "", "", 60s));
  std::filesystem::remove(file);
}

}  // namespace
}  // namespace redoguard
