#include "query/sql/access/scram.h"

#include <absl/strings/escaping.h>
#include <gtest/gtest.h>

#include "query/sql/types/sql_error.h"

namespace redoguard {
namespace {

// The example of RFC 7677, section 3.
constexpr std::string_view kFinalMessage =
    "c=biws,r=rOprNGfwEbeRWgbNEkqO%hvYDpWUa2RaTCAfuxFIlj)hNlF$k0,p=dHzbZapWIk4jUhN+"
    "Ute9ytag9zjfMHgsqmmiz7AndVQ=";

ScramExchange start_exchange(std::string_view password,
                             const std::string& server_nonce = "%hvYDpWUa2RaTCAfuxFIlj)hNlF$k0") {
  Bytes salt;
  EXPECT_TRUE(absl::Base64Unescape("W22ZaJ0SNY7soEsUEjb6gQ==", &salt));
  const std::string verifier = ScramVerifier::derive_verifier(password, salt).format_verifier();
  ScramExchange exchange(ScramVerifier::parse_verifier(verifier).value(), server_nonce);
  EXPECT_EQ(exchange.process_first_message("n,,n=user,r=rOprNGfwEbeRWgbNEkqO"),
            "r=rOprNGfwEbeRWgbNEkqO" + server_nonce + ",s=W22ZaJ0SNY7soEsUEjb6gQ==,i=4096");
  return exchange;
}

TEST(ScramTest, MatchesPublishedExample) {
  EXPECT_EQ(start_exchange("pencil").process_final_message(kFinalMessage),
            "v=6rriTRBi23WpRR/wtup+mMhUZUn/dB5nLTJRsjl95G4=");
}

TEST(ScramTest, RejectsProofOfAnotherPassword) {
  EXPECT_EQ(start_exchange("crayon").process_final_message(kFinalMessage), std::nullopt);
}

TEST(ScramTest, RejectsProofOfAnotherExchangeAndMalformedMessages) {
  EXPECT_THROW(std::ignore = start_exchange("pencil", "other").process_final_message(kFinalMessage),
               sql::SqlError);
  for (const size_t size : {size_t{0}, size_t{6}, kFinalMessage.find(",p="), kFinalMessage.size() - 8}) {
    EXPECT_THROW(std::ignore = start_exchange("pencil").process_final_message(kFinalMessage.substr(0, size)),
                 sql::SqlError);
  }
}

}  // namespace
}  // namespace redoguard
