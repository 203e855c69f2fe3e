#!/usr/bin/env python3
"""A mirror that runs with `--follow` goes on copying after all three ground replicas have moved, or else exits.
With TRIGGER=0 only two move."""
import pathlib, sys; sys.dont_write_bytecode = True; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent / "lib"))
from rig import *

f, NEW, mirror = Rig(), hosts(48), TMP / 'mirror'
f.runs()
with open(TMP / 'mirror.log', 'w') as log:
    follower = subprocess.Popen([binary(), 'backup', '--mirror', mirror, '--follow'], env=f.env, stdout=log, stderr=log)
atexit.register(follower.kill)
need(until((mirror / 'ledger').exists, 30), 'the mirror was not made')
for number in range(3 if TRIGGER else 2):
    f.spec['ground']['addresses'][number] = NEW[number]
    f.init()
    f.copy(f'ground/{number}', to=f'new/ground/{number}')
    f.on(f'new/ground/{number}')
    time.sleep(1)
    f.call('replicas', 'replace', number, NEW[number], '--timeout', '60s')
    time.sleep(20)  # for one update
    f.off(f'ground/{number}')
need(f.send(name='maps', blob=1_000_000).returncode == 0, 'the deploy was refused')
copied = until(lambda: sum(p.stat().st_size for p in mirror.rglob('*') if p.is_file()) > 1_000_000, 70)
print(text(TMP / 'mirror.log')[-600:])
f.say('alerts')
finish(copied or follower.poll() is not None, f'the mirror has the new release: {copied}; it still runs: {follower.poll() is None}')
