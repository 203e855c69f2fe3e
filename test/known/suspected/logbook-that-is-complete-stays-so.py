#!/usr/bin/env python3
"""No event appears before the time to which the logbook was called complete, unless a gap was shown.
An app crashes on a machine that is cut off from its controllers. With TRIGGER=0 it is in reach."""
import pathlib, sys; sys.dont_write_bytecode = True; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent / "lib"))
from rig import *

class Grouped(Rig):
    def start(self, node):
        super().start(node, group=7000 + self.nodes().index(node))


f, crash = Grouped(machines=2), LOG.parent / 'crash'
f.runs(script=f'until [ -e {crash} ]; do sleep .2; done; rm {crash}; exit 7', stateful=True)
home = M[starts()[0][0]]
if TRIGGER:
    run('nft', '-f', '-', input=f'table inet cut {{\nchain out {{\ntype filter hook output priority 0; meta skgid {7000 + f.nodes().index(home)} drop\n}}\n}}\n')
crash.touch()
after = stamp(f.now(minutes=1))
book = lambda: f.json('events', *DAVIS)[0]
need(until(lambda: (book().get('completeTo') or '') > after, 90), book)
early = book()
f.say('events', *DAVIS)
run('nft', 'flush', 'ruleset')
exits = lambda b: [e['time'] for e in b['events'] if e['kind'] == 'exit' and e['time'] < early['completeTo']]
until(lambda: exits(book()), 40)
f.say('events', *DAVIS)
gap = any(e['kind'] == 'gap' for e in early['events'])
finish(gap or exits(early) == exits(book()), f'it was complete to {early["completeTo"]} with the exits {exits(early)} and no gap; later it has {exits(book())}')
