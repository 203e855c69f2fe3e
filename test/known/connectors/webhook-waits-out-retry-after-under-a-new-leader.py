#!/usr/bin/env python3
"""A post that got 429 with Retry-After: 600 is not repeated before then, though the ground's leader is restarted. TRIGGER=0 restarts a follower."""
import pathlib, sys
sys.dont_write_bytecode = True
sys.path[:0] = [str(pathlib.Path(__file__).resolve().parents[1]), str(pathlib.Path(__file__).resolve().parents[1] / 'connectors/lib')]
from common import *

posts = []
class Receiver(Quiet):
    def do_POST(self):
        self.body(); posts.append(time.time()); self.answer(429, headers={'Retry-After': '600'})
listen(f'{NET}.200', 8080, Receiver)
f = Hand().up()
f.call('alerts', 'webhook', 'add', f'http://{NET}.200:8080/', '--kind', 'rollout-failed')
need(f.deploy(command=['sh', '-c', 'exit 7'], seconds=90) == 4, 'hello did not fail')
need(until(lambda: posts, 20), 'nothing was posted')
time.sleep(4)
need(len(posts) == 1, 'it was repeated with no fault')
leader = f.json('replicas')[0]['leader']
node = f.nodes('ground')[leader if TRIGGER else (leader + 1) % 3]
f.stop(node); f.start(node)
finish(not until(lambda: posts[1:], 15), f'posts came at {[round(t - posts[0]) for t in posts]} s')
