"""Canaries that keep exiting, and faults that are aimed to hide one of those exits."""
import json, random, time

import faults
from fleet import SPEED, Harness, until, write
from owners import app, install

LASTS = 360 / SPEED  # wall seconds from an instance's start to its exit
PROBATION = 16  # minutes. It ends before the third exit, and after the second by more than the 3 wall seconds in which a silent machine is missed
# The fault, whom it strikes, and how long before the exit it begins. Each lasts a second, so the second kind has just ended.
AIMS = {'agent-dead': ('kill', 'machine', .5), 'agent-just-back': ('kill', 'machine', 1.3), 'agent-cut-off': ('cut', 'machine', .5), 'leader-dead': ('kill', 'controller', .5)}
ROUNDS = ['sound', 'agent-dead 1', 'agent-dead 2', 'agent-dead 1 2', 'agent-just-back 2', 'agent-cut-off 2', 'leader-dead 2']
rounds = {}  # by app and generation


def starts(f, name, generation, cluster):
    """Those of a generation's own release. The one before may start again under its number."""
    return [note['t'] for note in list(f.notes) if (note['app'], note['gen'], note['cluster'], note['what']) == (name, generation, cluster, f'round:{rounds[name, generation]}')]


def hide_exits(f, r, card, name, generation, cluster):
    """Plays a card of ROUNDS, whose numbers are those of the exits. Returns when the third instance began."""
    aim, *numbers = card.split()
    nth = lambda n: (until(lambda: starts(f, name, generation, cluster)[n - 1:], 40, .05) or [None])[0]
    kind, role, ahead = AIMS[aim]
    for began in filter(None, map(nth, map(int, numbers))):
        group = f.of(role, cluster)
        node = next((node for node in group if node.health().get('leading')), group[0])
        time.sleep(max(0, began + LASTS - ahead - time.time()))
        if time.time() < began + LASTS:
            f.log('felt', kind='hidden-exit')
        faults.strike(f, r, node, kind, 1)
    return nth(3)


def send(f, name, script, clusters, wave, n, **spec):
    at = write(f.work / name, app(f, name, script.replace('note began', f'note began; note round:{n}'), clusters, **spec))
    generation = json.loads(f.must('deploy', '-f', at / f'{name}.yaml', '--wave', ','.join(wave), '--request-id', f'{name}-{n}', '-o', 'json').stdout)['generation']
    rounds[name, generation] = n
    return generation


def await_wave(f, name, generation, cluster):
    if not until(lambda: starts(f, name, generation, cluster), 90):
        raise Harness(f'a sound release of {name} opened no wave')


def on_probation(f, canary, later):
    """The release exits twice within its probation."""
    r, name = random.Random(f'{f.seed} on probation'), 'own-on-probation'
    install(f, name, 'exec sleep 100000', [canary, later])
    for n, card in enumerate(faults.deck(f, r, 'probations', ROUNDS)):
        if f.stop.is_set():
            return
        sound = card == 'sound'
        generation = send(f, name, f'note began; sleep {100000 if sound else LASTS}; exit 1', [canary, later], [canary], n, rollout={'probation': f'{PROBATION}m'})
        f.log('probation', app=name, gen=generation, cluster=canary, seconds=60 * PROBATION / SPEED, leaks=not sound)
        if sound:
            await_wave(f, name, generation, later)
        else:
            hide_exits(f, r, card, name, generation, canary)
            time.sleep(LASTS + 1)


def beside_a_slow_one(f, canary, slow, later):
    """With no probation. The wave's other canary becomes healthy only once the first has reported after its second exit."""
    r, name, clusters = random.Random(f'{f.seed} beside a slow one'), 'own-crashing', [canary, slow, later]
    install(f, name, 'exec sleep 100000', clusters)
    reported = lambda: next((f.wall(row['observed']['time']) for row in f.status() or [] if (row['app'], row['cluster']) == (name, canary)), 0)
    for n, card in enumerate(faults.deck(f, r, 'crashes', ROUNDS)):
        if f.stop.is_set():
            return
        ready, crashes = f.work / f'ready-{n}', 'false' if card == 'sound' else f'[ $LODESTAR_CLUSTER = {canary} ]'
        script = f'if [ "$1" ]; then [ $LODESTAR_CLUSTER != {slow} -o -e {ready} ]; exit; fi; note began; {crashes} || exec sleep 100000; sleep {LASTS}; exit 1'
        generation = send(f, name, script, clusters, [canary, slow], n, health={'exec': ['./run', 'check']}, rollout={'deadline': '12h'})
        if card == 'sound':
            ready.touch()
            await_wave(f, name, generation, later)
        elif (third := hide_exits(f, r, card, name, generation, canary)) and until(lambda: reported() > third, 20, .1):
            ready.touch()
            f.log('crashing', app=name, gen=generation, later=later, card=card)
            time.sleep(LASTS + 1)
