#include <openssl/ssl.h>
#include <postgresql/libpq-fe.h>

#include "platform/io/test_cluster.h"
#include "query/pgwire/testing/server_fixture.h"

namespace redoguard {
namespace {

class TlsTest : public ServerFixture {
 protected:
  // Returns the number of KeyUpdate messages that the client sent while it echoed values.
  size_t count_key_updates(std::string_view tls_version) {
    TestCluster cluster;
    settings_.tls_certificate_file = cluster.get_config().credentials.certificate;
    settings_.tls_key_file = cluster.get_config().credentials.key;
    settings_.tls_records_per_key = 8;
    restart_server();
    const std::string keywords = fmt::format(
        "host=127.0.0.1 port={} user=writer password=secret dbname=redoguard sslmode=require "
        "gssencmode=disable ssl_max_protocol_version={}",
        server_->get_port(), tls_version);
    size_t update_count = 0;
    const std::shared_ptr<PGconn> connection(PQconnectdb(keywords.c_str()), PQfinish);
    auto* session = static_cast<SSL*>(PQsslStruct(connection.get(), "OpenSSL"));
    REDOGUARD_CHECK(session != nullptr, "{}", PQerrorMessage(connection.get()));
    SSL_set_msg_callback_arg(session, &update_count);
    SSL_set_msg_callback(
        session, [](int is_sent, int, int content_type, const void* message, size_t, SSL*, void* count) {
          if (is_sent == 0 && content_type == SSL3_RT_HEADER) {
            // A larger record can stall an asynchronous libpq client. Encryption adds up to 24 bytes.
            const auto* header = static_cast<const uint8_t*>(message);
            EXPECT_LE(header[3] << 8 | header[4], 8192 + 24);
          }
          if (is_sent != 0 && content_type == SSL3_RT_HANDSHAKE &&
              *static_cast<const uint8_t*>(message) == SSL3_MT_KEY_UPDATE) {
            ++*static_cast<size_t*>(count);
          }
        });
    for (size_t index = 0; index < 100; ++index) {
      // The large values exceed the socket buffers, so updates also fall between blocked writes.
      const std::string value(index % 50 == 0 ? 12 * kMebibyte : index, 'x');
      const char* parameter = value.c_str();
      const std::shared_ptr<PGresult> result(
          PQexecParams(connection.get(), "SELECT $1::text", 1, nullptr, &parameter, nullptr, nullptr, 0),
          PQclear);
      EXPECT_TRUE(PQntuples(result.get()) == 1 && value == PQgetvalue(result.get(), 0, 0))
          << PQerrorMessage(connection.get());
    }
    return update_count;
  }
};

TEST_F(TlsTest, UpdatesKeysOfBothSides) { EXPECT_GE(count_key_updates("TLSv1.3"), 20); }

TEST_F(TlsTest, KeepsServingVersionWithoutKeyUpdates) { EXPECT_EQ(count_key_updates("TLSv1.2"), 0); }

}  // namespace
}  // namespace redoguard
