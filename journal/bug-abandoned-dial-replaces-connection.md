# An abandoned dial could replace a working connection

Found by models that ran the network's tests concurrently (Core 30).

**Symptom.** A message was lost right after two nodes had dialed each other. A [delay of 1
s](peer-transport.md#simultaneous-tcp-dials) hid it, and the cause was unconfirmed.

**Cause.** The peer's abandoned dial still looks open until its closing arrives, and then counted as the dial of a
restarted peer. A test that withholds the closing confirms this, and showed the replacement after the delay.

**Fix.** Only a handshake that started after a connection was established replaces it. An abandoned one always started
before, because the peer abandons it before it confirms the other. The delay is gone.

**Tests.** `keeps_its_connection_however_late_an_abandoned_dial_closes`.

**Cost.** A peer that restarts during the handshake dials once more.
