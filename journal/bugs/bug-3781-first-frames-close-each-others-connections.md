# Bug 3781: the first frames of many streams closed each other's connections

**Who found it.** A review of the whole system saw it once. As 400 streams of small frames began, with no fault and no stranger, two PUTs lost their connections, and their frames.

**Cause.** The buffer closed them. Until a connection shows a token it is in [the lobby](bug-401-strangers-exhaust-a-node.md), where each byte beyond 4 KiB counts 32 times, as the worst headers would. But a frame's first bytes come in the same TLS record as its headers. So about 130 first frames filled the 64 MiB, and the lobby closed some.
That play was not kept, so we infer that this was its cause. A detector with over a thousand unused connections fills the lobby too, which is left of bug 401.

**Mend.** Bytes count only while they can cost that much.

- A record counts once it is whole, since nothing parses it before.
- Only eight connections at a time go from a whole record to parsed headers. The others wait. A turn never includes a wait for the caller, so no stranger can keep one.
- Once the headers are parsed, they count as what they take, and the body not at all.

**Cost.** A few more locks before a connection's first token, and none afterwards.

**Test.** In `TestTheFirstFramesOfManyStreamsCloseNoConnection`, 258 of 400 frames got no answer without the mend.
