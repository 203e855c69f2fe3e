#!/usr/bin/env python3
"""`events --detail`, asked between two contacts, brings each minute's samples though the ground's leader is restarted before the next one.

The relay is stopped to stand for the time between contacts. TRIGGER=0 restarts a follower."""
import pathlib, sys
sys.dont_write_bytecode = True
sys.path[:0] = [str(pathlib.Path(__file__).resolve().parents[1]), str(pathlib.Path(__file__).resolve().parents[1] / 'connectors/lib')]
from common import *

f = Hand(speed=120, clusters=[{'name': 'davis', 'node': 3, 'machines': 1, 'quota': '1GB', 'addresses': hosts(30, 1)}]).up()
def minutes():
    plots = json.loads(ask(f, 'GET', '/v1/samples?cluster=davis&sinceSeconds=14000')[1])
    return len({t for p in plots for s in p['series'] for t in s['times'] if t < asked})
def now(): return datetime.datetime.fromisoformat(f.json('replicas')[0]['clock'][:19] + '+00:00').timestamp()
time.sleep(35)
relay = f.nodes('relay')[0]
f.stop(relay)
asked = now(); before = minutes()
said = f.call('events', '--cluster', 'davis', '--detail').stdout.splitlines()[-1]
time.sleep(2)
leader = f.json('replicas')[0]['leader']
node = f.nodes('ground')[leader if TRIGGER else (leader + 1) % 3]
f.stop(node); f.start(node); time.sleep(4)
f.start(relay)
came = until(lambda: minutes() >= before + 15, 35)
finish(came, f'"{said}" The ground had samples of {before} moments of that time, and now has {minutes()}')
