#!/usr/bin/env python3
"""A replica is not restored from an older dump, while the ground is in contact and has the newest that its site took.
Tuesday's dump comes home while the second of two computers is off. The first then gets a new disk. Waiting for a person is right too.
With TRIGGER=0 the second computer stays on."""
import pathlib, sys; sys.dont_write_bytecode = True; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent / "lib"))
from rig import *

class Labelled(Rig):
    def copy(self, node, *names, **kw):
        super().copy(node, *names, **kw)
        if node == M[0]:
            with open(self.home(node) / 'node.yaml', 'a') as config:
                config.write('labels: {db: "yes"}\n')


f = Labelled(controllers=1, machines=2)
f.runs(script='cd "$LODESTAR_DATA"; touch rows; cp rows "$LODESTAR_OUTBOX/dumps/.serves"; exec sleep 3600', logged=False, stateful=True, machines={'db': 'yes'},
       outbox={'dumps': {}}, restore={'from': 'db/dumps', 'command': ['cp', '$(LODESTAR_RESTORE)', '$(LODESTAR_DATA)/rows']})
f.put('db/dumps', 'monday', 'monday\n')
f.comes_home('db/dumps', 'monday')
if TRIGGER:
    f.off(M[1])
f.put('db/dumps', 'tuesday', 'monday tuesday\n')
f.comes_home('db/dumps', 'tuesday')
time.sleep(3)
f.off(M[0])
f.copy(M[0])
f.on(M[0], *[M[1]] * TRIGGER)
serves = lambda: text(f.folder('db/dumps') / '.serves')
need(until(lambda: serves() is not None or 'data-in-doubt' in f.alerts(), 150), f.status)
time.sleep(3)
f.show()
finish(serves() in (None, 'monday tuesday'), f'the ground has {f.listed("db/dumps")}; the replica was restored with {serves()!r}')
