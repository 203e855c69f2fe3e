"""The owner of a database that is restored from its own outbox. Its rows are the time of its last write, and 0 while it has none or half."""
import math, random, time

import faults
from fleet import until
from owners import install

SCRIPT = '''cd "$LODESTAR_DATA"; box=$LODESTAR_OUTBOX/dumps
if [ "$1" = load ]; then echo 0 > rows; sleep $(($$ % 6)); cat "$LODESTAR_RESTORE" > rows; exit; fi
note "resumes:$(cat rows || echo 0)"
while sleep 2; do
  now=$(date +%s); echo $now > draft; mv draft rows; cp rows "$box/.draft"; mv "$box/.draft" "$box/$now" || continue
  while [ -e "$box/$now" ]; do sleep .2; done
  note kept:$now:$LODESTAR_MACHINE
done'''


def restorer(f, cluster):
    """Retires the database's machine, or empties its disk, each time once the cluster has taken a fresh dump."""
    r, name = random.Random(f'{f.seed} restorer'), 'own-restored'
    install(f, name, SCRIPT, [cluster], stateful=True, outbox={'dumps': {'keep': 3}}, restore={'from': f'{name}/dumps', 'command': ['./run', 'load']}, rollout={'deadline': '12h'})

    def fresh_dump(since):
        dumps = (line.split()[0].split(':') for line in (f.work / 'notes').read_text().splitlines() if line.startswith('kept:'))
        return [machine for _, written, machine in dumps if int(written) > since][-1:]
    for kind in faults.deck(f, r, 'restores', ['retire', 'empty']):
        since = time.time()
        home = until(lambda: f.stop.is_set() or fresh_dump(since), math.inf, 1)
        if not faults.cluster_is_whole(f, r, cluster):
            return
        f.log('data-given-up', cluster=cluster)
        if kind == 'empty':
            faults.strike(f, r, f.nodes[f'cluster/{cluster}/machine/{home[0]}'], 'empty', r.uniform(.2, 7))
        else:
            f.must('machines', 'retire', cluster, home[0], '--switched-off', '--timeout', '60s', ground=False, seconds=240)
            f.must('machines', 'enlist', cluster, home[0], '--timeout', '60s', ground=False, seconds=240)
            f.log('retired', cluster=cluster, machine=int(home[0]), since=since, switched_off=True)
        since = time.time()
        f.log('replica-restored', cluster=cluster, resumed=bool(until(lambda: fresh_dump(since), 120, 1)))
