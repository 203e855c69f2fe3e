#!/usr/bin/env python3
"""An app that has emptied its own directory, as a drained queue does, is not given an old dump unasked when it next starts.
The queue has three orders, dumps them, and carries them out. The app then crashes once. It may start empty or wait for a person.
With TRIGGER=0 it keeps one other file in its directory."""
import pathlib, sys; sys.dont_write_bytecode = True; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent / "lib"))
from rig import *

APP = f'''cd "$LODESTAR_DATA"; {'' if TRIGGER else ': > keep'}
cd "$LODESTAR_OUTBOX/dumps"; echo $$ > .pid; cd "$LODESTAR_DATA"
while :; do
  if [ -e "$LODESTAR_OUTBOX/dumps/.work" ]; then for order in order-*; do [ -f $order ] && echo $order >> "$LODESTAR_OUTBOX/dumps/.done" && rm $order; done; fi
  [ -e "$LODESTAR_OUTBOX/dumps/.crash" ] && rm "$LODESTAR_OUTBOX/dumps/.crash" && exit 1
  sleep .2
done'''
f = Rig()
f.runs(name='queue', script=APP, logged=False, stateful=True, outbox={'dumps': {}},
       restore={'from': 'queue/dumps', 'command': ['sh', '-c', 'cd "$LODESTAR_DATA" && xargs touch < "$LODESTAR_RESTORE"']})
data, box = f.data('queue'), f.folder('queue/dumps')
done = lambda: (text(box / '.done') or '').split()
for n in 1, 2, 3:
    (data / f'order-{n}').touch()
f.put('queue/dumps', 'dump', 'order-1 order-2 order-3\n')
f.comes_home('queue/dumps', 'dump')
(box / '.work').touch()
need(until(lambda: len(done()) == 3, 10), 'the orders were not carried out')
time.sleep(10)
pid = text(box / '.pid')
(box / '.crash').touch()
need(until(lambda: text(box / '.pid') != pid or 'data-in-doubt' in f.alerts(), 60), f.status)
until(lambda: len(done()) > 3, 8)
time.sleep(3)
f.show()
finish(len(done()) == 3, f'three orders were queued, and the app crashed once; it has carried out {done()}')
