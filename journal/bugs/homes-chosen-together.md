# Stateful apps that began together took one machine

**Found by** the tester of the core, on real processes, in plain use. Six first installs that shared a release all made machine 0 their home, beside three empty ones. Of two with one fixed port, one failed, and so did each later deploy of it. The replicas of a retired machine went the same way.

**Cause.** A machine's load and ports were read from its instances and fetches. A home has neither while it is being recorded, and no port during its hook.

**Fix.** A home counts towards the load from when it is chosen, and no other app is newly placed on its port.

**Not chosen.** Moving a home that has no data. A disk that is not mounted looks the same.

A tester of the fix found an app that stayed down, with no reason given, for the port of a first install whose hook had failed under `onFailure: hold`. A held failure now keeps no port, and status names a home that does.

**Cost.** No format or message is new.

**Tests.** `cluster/together_test.go`.
