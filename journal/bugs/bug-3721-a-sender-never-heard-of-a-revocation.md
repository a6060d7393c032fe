# Bug 3721: a sender whose token the keepers refused never heard of a revocation

**Who found it.** An independent test of the clients.

**How it showed.** With `storage.create:/runs`, `send` called a revoked buffer's acknowledgement durable, and exited 0.

**Cause.** `GET /v1/revoked` needed the write scope at its own path, so the keepers answered 403, and every sender took that for silence. So it was for a token that had expired or been revoked, which a thief takes as gladly as any other.

**Mend.** The write scope at any path allows the question. If the certificate is revoked, every answer has the header `Butterfly-Revoked`, even a 401, 403 or 503, and the command, Go, Python and C++ all believe it.

**Options.** A sender could have taken any refusal for a revocation. Then one keeper with a wrong clock, or a token that expires between a frame and the question, would fail frames that are durable.

**Tests.** The table of `grants` in `oidc_test.go`, and `test_a_sender_whose_token_the_keepers_refuse_hears_of_a_revocation`.

**Cost.** Anybody who reaches a keeper can learn whether a certificate is revoked, as from a published list of revocations.
