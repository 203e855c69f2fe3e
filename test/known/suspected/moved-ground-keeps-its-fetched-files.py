#!/usr/bin/env python3
"""Moving all three ground replicas by the manual's steps loses no fetched file.
The ground's computers are joined by 20 Mbit/s. Each old one is switched off when its `replicas replace` has returned. A refusal is right too.
With TRIGGER=0 the operator waits for 90 s after the first move."""
import pathlib, sys; sys.dont_write_bytecode = True; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent / "lib"))
from rig import *

f, NEW = Rig(), hosts(48)
f.runs(script='head -c 150000000 /dev/urandom > "$LODESTAR_DATA/core"; exec sleep 3600')
time.sleep(2)
f.say('fetch', 'db', *DAVIS, 'core', '--out', TMP / 'first', '--timeout', '100s')
need((TMP / 'first/core').exists(), 'the file was not fetched')
run('sh', '-ec', 'ip link set lo mtu 1500; tc qdisc add dev lo root tbf rate 20mbit burst 64k latency 50ms')
for number in range(3):
    f.spec['ground']['addresses'][number] = NEW[number]
    f.init()
    f.copy(f'ground/{number}', to=f'new/ground/{number}')
    f.on(f'new/ground/{number}')
    time.sleep(1)
    began = time.time()
    if f.say('replicas', 'replace', number, NEW[number], '--timeout', '100s').returncode:
        break
    print(f'that took {time.time() - began:.0f} s')
    f.off(f'ground/{number}')
    if not TRIGGER and number == 0:
        time.sleep(90)
run('tc', 'qdisc', 'del', 'dev', 'lo', 'root')
time.sleep(10)
f.say('replicas')
f.say('alerts')
done = f.say('requests', '1', '--out', TMP / 'again', '--timeout', '30s')
same = done.returncode == 0 and (TMP / 'again/core').read_bytes() == (TMP / 'first/core').read_bytes()
finish(same, f'after the moves, the download exited with {done.returncode}: {done.stderr.strip()}')
