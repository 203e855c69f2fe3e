"""A commit that mends an unheard failure on two canaries reaches the last wave once both run it. TRIGGER=0: one canary."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).parent / 'lib'))
from rp import *
with fleet(scenario=three()) as up:
    canaries = [A, B] if TRIGGER else [A]; W = ['--wave', ','.join(canaries)]
    r = Repo(up, 'r', (A, B, C)); r.put('db', 1); r.put('web', 1, needs=['db']); assert r.wait(r.push().change, 90) == 0
    on = lambda *what: {s[0] for s in r.starts() if s[1:1 + len(what)] == list(what)}
    r.bump('db', 2, rollout={'minHealthy': '2m'}); r.bump('web', 2, bad=True); r.push(*W)
    assert until(lambda: on('db', '2') >= set(canaries), 60)
    try:
        relay(up, False)
        assert until(lambda: on('db', '1', 'g2') >= set(canaries), 60); time.sleep(3)
        r.bump('web', 3); r.push(*W)
    finally: relay(up, True)
    if not until(lambda: on('web', '3') >= set(canaries), 35): r.push(*W)  # 3.0 needs a second apply
    ok = until(lambda: C in on('web', '3'), 50); r.do('status', 'r-db'); r.do('status', 'r-web')
    if not ok: r.push(*W); r.said.append(f'after another apply: {until(lambda: C in on("web", "3"), 20)}')
    finish(ok, r.text() + f'\nthe last wave got the mend: {ok}')
