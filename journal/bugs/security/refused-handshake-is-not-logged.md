# A refused TLS handshake was not logged

**Found by** an independent model that used Spark's connector 3.5.1 with the recommended P-256 key.

**Symptom.** Every handshake failed, and the node only counted protocol errors.

**Cause.** The CQL server discarded the error. The connector's default suites are known to need an RSA key; the connector was not run again to confirm that.

**Fix.** Each core logs one refused handshake a minute, with the client's address and OpenSSL's reason. Connections that only close or time out are not logged.

**Open.** No server can serve those suites with a P-256 key. The manual names the connector's setting.

**Test.** `test_client_without_a_common_cipher_suite_is_logged`, whose client offers two suites with RSA key exchange.
