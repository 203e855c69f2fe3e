#!/usr/bin/env python3
"""A site whose clock was a month ahead does not make a full archive drop another site's newest events, with no gap shown.
Mawson's apps crashed for a while under the wrong clock, which has been set right. Then fifteen apps on davis crash six times each. The archive has the least size, 1 MB.
With TRIGGER=0 mawson's clock was right."""
import pathlib, sys; sys.dont_write_bytecode = True; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent / "lib"))
from rig import *

LAST_WORDS, NOISY, SOUND = 'head -c 750 /dev/urandom | base64; exit 7', [f'noisy{n}' for n in range(30)], [f'app{n}' for n in range(15)]


class Small(Rig):
    def copy(self, node, *names, **kw):
        super().copy(node, *names, **kw)
        if node in GROUND:
            with open(self.home(node) / 'node.yaml', 'a') as config:
                config.write('logbook: {size: 1MB}\n')


f = Small(up=False)
f.spec['clusters'].append({'name': 'mawson', 'node': 4, 'machines': 1, 'quota': '1GB', 'addresses': hosts(40, 1)})
f.plan = links((1, 2), (2, 3), (2, 4))
f.up()
mawson, flags = f.nodes('cluster/mawson'), LOG.parent
for name in NOISY:
    f.call('deploy', '-f', f.file(name=name, script=f'sleep 1; until [ -e {flags}/noisy ]; do sleep 1; done; {LAST_WORDS}'), '--cluster', 'mawson')
for name in SOUND:
    f.call('deploy', '-f', f.file(name=name, script=f'until [ -e {flags}/{name} ]; do sleep .5; done; rm {flags}/{name}; {LAST_WORDS}'), *DAVIS)
need(all(f.wait(name) == 0 for name in NOISY + SOUND), f.status)
count = lambda names: sum(len(starts(name)) for name in names)


def restart_mawson(**error):
    f.off(*mawson)
    for node in mawson:
        f.set_clock(node, **error)
    f.on(*mawson)


f.off(RELAY)
restart_mawson(days=30 if TRIGGER else 0)
(flags / 'noisy').touch()
need(until(lambda: count(NOISY) > 400, 100), 'the apps did not crash')
(flags / 'noisy').unlink()
time.sleep(5)
restart_mawson()
f.on(RELAY)
need(until(lambda: f.metric(hosts(10)[0], 'logbook_bytes') > 140_000, 60), "mawson's events did not arrive")
time.sleep(5)
for n in range(6):
    for name in SOUND:
        (flags / name).touch()
    need(until(lambda: count(SOUND) == (n + 2) * len(SOUND), 30), f.status)
    time.sleep(6)
time.sleep(10)
shown = f.call('events', *DAVIS, '--each').stdout
exits, gap = shown.count('exited: exit status 7'), any(event['kind'] == 'gap' for book in f.json('events', *DAVIS) for event in book['events'])
finish(exits == 90 or gap, f'apps crashed 90 times on davis in the last half hour; events shows {exits}, a gap: {gap}, and ends with {shown.strip().splitlines()[-1]!r}')
