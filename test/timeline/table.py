"""Turns one delivery's times, and what each computer gathered, into tables."""
import collections, json, math, pathlib, re, statistics
from typing import NamedTuple


class Node(NamedTuple):
    name: str
    role: str
    site: str
    events: list
    cores: int
    samples: list

    def first(self, message):
        return next((event for event in self.events if event['msg'] == message), None)

    def spent(self, since, until):
        """Seconds that all its cores were busy, waited for the disk and were withheld; and MB sent, received and written."""
        sums = [0] * 6
        for before, (end, *counts) in zip(self.samples, self.samples[1:]):
            share = max(0, min(end, until) - max(before[0], since)) / max(end - before[0], .1)
            sums = [total + share * count / 1000 for total, count in zip(sums, counts)]
        return [total / self.cores for total in sums[:3]] + sums[3:]


def duration(text):
    return sum(float(n) * {'h': 3600, 'm': 60, 's': 1, 'ms': 1e-3}[unit] for n, unit in re.findall(r'([\d.]+)(ms|[hms])', text))


def quantile(values, share):
    return sorted(values)[math.ceil(share * len(values)) - 1]


def table(header, rows):
    print('\n| ' + ' | '.join(header) + ' |\n|---|' + '--:|' * (len(header) - 1))
    for row in rows:
        print('| ' + ' | '.join(f'{cell:.1f}' if isinstance(cell, float) else str(cell) for cell in row) + ' |')


def read_nodes(paths, since, until):
    for path in paths:
        host = json.loads(pathlib.Path(path).read_text())
        for name, events in (host['nodes'] or {'client/0': []}).items():
            *site, role, _ = name.split('/')
            role = 'relay' if name.startswith('relay') else role
            yield Node(name, role, ''.join(site[1:]), [e for e in events if since <= e['time'] <= until], host['cores'], host['samples'])


def report(delivery, *gathered):
    run = json.loads(pathlib.Path(delivery).read_text())
    began = run['began']
    roles = collections.defaultdict(list)
    for node in read_nodes(gathered, began, max(run['shown'].values()) + 1):
        roles[node.role].append(node)
    patches = [event for node in roles['ground'] for event in node.events if event['msg'] == 'built a patch']
    arrived, applied = {}, {}
    for node in roles['controller']:
        event = node.first('applied a patch')
        if event and event['time'] < applied.get(node.site, math.inf):
            arrived[node.site], applied[node.site] = event['time'] - duration(event['took']), event['time']
    started = {node.name: node.first('starting')['time'] for node in roles['machine']}
    phases = {
        'Saved': [run['saved']], 'Patch made and checked': [event['time'] for event in patches], 'Last piece at the site': arrived.values(),
        'Release rebuilt': applied.values(), 'Verified and started': started.values(), 'Shown': run['shown'].values(),
    }
    print(f'{run["label"]}: ' + ', '.join(f'{int(event["bytes"]):,} bytes at effort {event["effort"]}' for event in patches))
    table(['Seconds from the deploy', 'Of', 'Half', '90%', 'Last'],
          [[name, len(times), *(quantile(times, share) - began for share in (.5, .9, 1))] for name, times in phases.items() if times])

    until = quantile(started.values(), .9)
    rows = []
    for role, nodes in roles.items():
        busy, disk, withheld, *megabytes = (statistics.fmean(column) for column in zip(*(node.spent(began, until) for node in nodes)))
        shares = [f'{100 * part / (until - began):.0f}%' for part in (busy, disk, withheld, until - began - busy - disk - withheld)]
        rows.append([role, len(nodes), *shares, *(f'{size:.0f}' for size in megabytes)])
    table(['Until 90% had started, each', 'Of', 'Computing', 'On disk', 'Withheld', 'Idle', 'MB sent', 'Received', 'Written'], rows)

    ordered = sorted(roles['machine'], key=lambda node: started[node.name])
    rows = []
    for name, nodes in {'The middle tenth': ordered[len(ordered) * 9 // 20:][:max(1, len(ordered) // 10)],
                        'The last tenth': ordered[len(ordered) * 9 // 10:], 'The last': ordered[-1:]}.items():
        spans = [(node, applied[node.site], started[node.name]) for node in nodes]
        parts = [[since - began, end - since, *node.spent(since, end)[:3]] for node, since, end in spans]
        site, count = collections.Counter(node.site for node in nodes).most_common(1)[0]
        rows.append([name, *(statistics.fmean(column) for column in zip(*parts)), f'{count} of {len(nodes)} in {site}'])
    table(['Machines, in seconds', 'Before the site had it', 'Afterwards', 'Of that, computing', 'On disk', 'Withheld', 'Where'], rows)
