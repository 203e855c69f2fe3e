// What a submission would cost and when it would land, before it is saved.

import {post} from '../api.js';
import {h, redraw} from '../dom.js';
import {count, inConsoleWords, money, names, sentence, size, span, sum} from '../format.js';
import {follow, mostClusters} from '../live.js';
import {fold, muted, problem, table, toSend, warning, when} from '../parts.js';

const typingPause = 150, refreshEvery = 10_000;

const ask = (trial, replica) => post('trials', trial, {replica}).catch(error => replica && error.kind === 'unavailable' ? ask(trial) : Promise.reject(error));

// Forecaster keeps a trial's answer in step with a form.
export class Forecaster {
  question = '';
  asked = 0;
  answer = null;
  error = null;
  // first is the earliest answer for this app.
  first = null;

  // follow is called at each drawing, with null while the form is incomplete.
  // replica, if it is given, is the one that holds the release, and can inspect it.
  follow(trial, replica) {
    const question = trial ? JSON.stringify(trial) : '';
    if (question !== this.question) Object.assign(this, {question, asked: 0, answer: null, error: null});
    if (!trial || Date.now() - this.asked < refreshEvery) return;
    this.asked = Date.now();
    setTimeout(async () => {
      if (question !== this.question) return;
      const outcome = await ask(trial, replica).then(answer => ({answer, error: null}), error => ({answer: null, error}));
      if (question === this.question) Object.assign(this, outcome);
      if (this.answer && this.answer.app !== this.first?.app) this.first = this.answer;
      redraw();
    }, typingPause);
  }

  // ready is true once there is something to press the button for.
  get ready() { return Boolean(this.answer) || ['over-quota', 'forbidden'].includes(this.error?.kind); }

  // insist is that press after a refusal. It saves nothing, but puts the attempt in the audit log, as lodestar deploy does.
  async insist() {
    const {question} = this, trial = JSON.parse(question);
    const error = await ask({...trial, submission: {...trial.submission, requestId: crypto.randomUUID()}, earnest: true}).then(() => null, error => error);
    if (question !== this.question) return;
    if (error) this.error = Object.assign(error, {message: `${error.message}. Nothing was saved`});
    else this.renew();
    redraw();
  }

  renew() { this.question = ''; }

  // pinned is refused if someone else has saved a generation since the forecast.
  pinned(submission) { return {...submission, ifGeneration: this.answer?.follows}; }

  describe() {
    const overtaken = this.answer && this.answer.follows !== this.first.follows;
    return h('div.forecast', problem(this.error),
      overtaken && h('p', {role: 'alert'}, warning(`Generation ${this.answer.follows} was saved since your first forecast. This would come after it.`)),
      this.answer ? forecast(this.answer) : this.question && !this.error && muted('Forecasting…'));
  }
}

const cautions = (removed, {name, waits, withdraws, release, probation, forecast: {bearers, cost, paidOver}}) => [
  bearers?.replace(/^it /, ''), cost && `should cost ${money(cost)} over ${paidOver.join(' and ')}`,
  waits && `will wait: ${inConsoleWords(waits)}`, withdraws && `withdraws generation ${withdraws}, unless that begins before this arrives`,
  probation?.rollback && `is on probation, and runs for ${span((probation.unattendedSeconds ?? 0) * 1000)} before any rollback of yours could arrive`,
  release && !withdraws && removed.has(name) && 'installs the app again, after its removal',
].filter(Boolean).map(text => ({name, text}));

// removals says what a removal would do in Kubernetes, once for all the clusters on which that is the same.
const removals = clusters => [...Map.groupBy(clusters.filter(target => target.removal), target => JSON.stringify(target.removal)).values()].map(same => {
  const {name, removal} = same[0], lists = {'Runs first': removal.before, 'Deletes': removal.deletes, 'Runs last': removal.after, 'Keeps': removal.keeps};
  return [
    h('h3', `In Kubernetes on ${names(same.map(target => target.name))}`),
    h('p.muted', `By the manifests of generation ${removal.generation}. To delete its data also takes any that earlier generations or the app’s operators have left.`),
    Object.entries(lists).map(([what, objects]) => objects && fold(`${name} ${what}`, objects, 12, shown => h('p', h('b', `${what}: `), shown.join(', ')))),
    removal.unpruned && h('p', h('b', 'Also deletes, once it can: '), removal.unpruned),
    removal.unread && h('p', warning(`What it deletes is unknown: ${removal.unread}.`)),
  ];
});

const latest = times => times.filter(Boolean).sort().at(-1);

// hotfixNotes describes the first of two generations, or offers one.
function hotfixNotes(hotfix, clusters) {
  const sooner = clusters.filter(target => target.hotfixEta), runs = hotfix && latest(hotfix.clusters.map(target => target.eta));
  return [
    hotfix && h('p', 'First comes its hotfix, as ', h('b', `generation ${hotfix.generation}`), ` on ${count(hotfix.clusters.length, 'cluster')}`, runs && [', which should run by ', when(runs)], '.'),
    sooner.length > 0 && h('p', warning(`On ${names(sooner.map(target => target.name))} it waits for other versions’ bytes.`),
      ' Choose a hotfix, and that should run by ', when(latest(sooner.map(target => target.hotfixEta))), '.'),
  ];
}

function forecast({app, generation, clusters, warnings, notes, hotfix}) {
  const silent = [...new Set(clusters.flatMap(target => target.forecast.silent ?? []))];
  const total = {bytes: sum(clusters, target => target.forecast.bytes), estimated: clusters.some(target => target.forecast.estimated)};
  const delays = clusters.flatMap(target => target.forecast.delays ?? []).sort((a, b) => b.seconds - a.seconds);
  const removed = new Set(follow({app})?.filter(row => row.desired.removal).map(row => row.cluster));
  const misfits = new Set(warnings?.filter(({kind}) => kind === 'no-machine').flatMap(one => one.clusters ?? []));
  // Of very many, those that will be last matter most.
  const many = clusters.length > mostClusters, order = many ? (a, b) => Date.parse(b.eta ?? '9999') - Date.parse(a.eta ?? '9999') : (a, b) => (a.wave ?? 0) - (b.wave ?? 0);
  return [
    h('p', {role: 'status'}, 'Nothing is saved yet. This would be ', h('b', `generation ${generation} of ${app}`), ` on ${count(clusters.length, 'cluster')}, with ${toSend(total)} to deliver.`, many && ' The last to run it come first.'),
    hotfixNotes(hotfix, clusters),
    fold('targets', clusters.toSorted(order), many ? 20 : mostClusters, shown => h('div.tall', table(shown, target => target.name, {
      'Cluster': target => [h('span.nowrap', target.name), h('small.nowrap', (target.forecast.route ?? []).slice(0, -1).map((hop, i) => `${i ? ' →' : 'by'} ${hop.to}`))],
      'Wave#': clusters.some(target => target.wave) && (target => target.wave),
      'Changes': target => target.restores ? [`back to generation ${target.restores} `, target.failedBefore && warning('it failed there')] : target.changes?.join(', ') ?? 'none',
      'To send#': target => [toSend(target.forecast), target.forecast.hurried > 0 && h('small.nowrap', `~${size(target.forecast.hurried)} if hurried`), target.forecast.ahead > 0 && h('small.nowrap', `${size(target.forecast.ahead)} sent ahead`), target.forecast.earlier > 0 && h('small.nowrap', `${size(target.forecast.earlier)} of earlier versions`)],
      'Quota left#': target => size(target.quotaLeft),
      'Should run': target => target.eta ? [when(target.eta), target.forecast.cautious && h('small.nowrap', 'if a window fails, ', when(target.forecast.cautious))] : muted(misfits.has(target.name) ? 'no machine fits' : target.wave > 1 ? `after wave ${target.wave - 1}` : target.waits || target.forecast.bearers ? 'once its wait ends' : target.forecast.silent ? 'not while a relay is silent' : 'no contact is planned'),
      'Confirmed': target => target.forecast.confirmed && when(target.forecast.confirmed),
    }))),
    fold('cautions', [...Map.groupBy(clusters.flatMap(target => cautions(removed, target)), caution => caution.text)], 20,
      shown => shown.map(([text, same]) => h('p', warning(`On ${names(same.map(caution => caution.name))} it ${text}.`)))),
    [...hotfix?.warnings?.filter(({kind}) => kind === 'no-hotfix') ?? [], ...warnings ?? []].map(({clusters: where, message}) => h('p', warning(sentence(`${where ? `on ${names(where)}: ` : ''}${inConsoleWords(message)}.`)))),
    notes?.map(note => h('p', warning(note))),
    removals(clusters),
    silent.map(relay => h('p', warning(`Relay ${relay} is silent.`))),
    clusters.some(target => target.restores && target.forecast.bytes > 0) && h('p', 'Some clusters are not known to hold that release, so it must travel first. The last good release needs no bytes.'),
    delays.length === 0 ? h('p.muted', 'It delays no other release that you may see.') : [
      h('h3', `It delays ${count(delays.length, 'other release')}`),
      fold('delays', delays, 4, shown => h('ul', shown.map(delay => h('li', `${delay.app} on ${delay.cluster}, by ${span(delay.seconds * 1000)}`)))),
    ],
  ];
}
