"""Nodes of a raised fleet that are installed afresh, from the package of an earlier release."""
import os, random, shutil, time

import clients, faults
from fleet import until

PACKAGES = {'4.0': 'LODESTAR_PREVIOUS', '3.1': 'LODESTAR_THREE_ONE', '3.0': 'LODESTAR_THREE', '2.0': 'LODESTAR_TWO'}


def reinstall(f, r, nodes, package, number):
    """Records until when each machine ran nothing but that package, and who did not come back to the upgrade with this number."""
    with faults.fault(f, 'blackout', *nodes):
        faults.power_off(f, nodes, [(node, 'empty') for node in nodes])
        since = time.time()
        for node in nodes:
            node.argv = [str(f.work / package), *node.argv[1:]]
            node.start()
    old, tried = dict.fromkeys(nodes, since), set()

    def behind():
        now, programs = time.time(), {node: clients.program_of(f, node) for node in nodes}
        tried.update(node for node in nodes if number in programs[node])
        old.update({node: now for node in nodes if programs[node] == [0] and node not in tried})
        return [node.target for node in nodes if programs[node] != [number]]
    left = [] if until(lambda: not behind(), 400, .5) else behind()
    f.log('moved', what=f'upgrade {number} again, from the package of {package}', behind=left)
    f.log('felt', kind=f'package-{package}')
    for node in (node for node in nodes if node.role == 'machine'):
        f.log('reinstalled', target=node.target, package=package, since=since, old_until=old[node])
    if nodes[0].role != 'relay':
        f.log('came-back', cluster=nodes[0].site, what=f'the package of {package}', runs=bool(clients.prove(f, r, nodes[0].site, 180)))


def reinstalls(f, number):
    """A whole site, a site's controller and machine, and a relay get one package each, and then that whole site gets the fourth. The seed says which."""
    r = random.Random(f'{f.seed} reinstalls')
    for package, variable in PACKAGES.items():
        shutil.copy(shutil.which(os.environ[variable]), f.work / package)
    whole, part = r.sample(f.clusters, 2)
    victims = f.of(site=whole), [r.choice(f.of(role, part)) for role in ('controller', 'machine')], f.of(site='r1')
    packages = r.sample(list(PACKAGES), len(PACKAGES))
    f.together([(reinstall, f, random.Random(r.random()), nodes, package, number) for nodes, package in zip(victims, packages)])
    reinstall(f, r, victims[0], packages[-1], number)
