// A deploy from two files, with its forecast beside the form.

import {Forecaster} from '../actions/forecast.js';
import {Change, checkbox, freezeField, form, input, messageField, picker, priorityField, secret, select} from '../actions/form.js';
import {get, post, savePatience, withQuery} from '../api.js';
import {draw, h, redraw} from '../dom.js';
import {size} from '../format.js';
import {anyApp, deploys, read} from '../live.js';
import {announce} from '../notices.js';
import {button, card, empty, heading, muted, problem, releaseName, warning} from '../parts.js';
import {href, route} from '../route.js';
import {upload} from '../upload.js';

const blank = app => ({
  app, spec: null, archive: null, fix: null, secrets: {}, targets: new Set(), waves: [], fileWaves: [], values: {priority: 'routine', release: 'own', hotfix: 'none'}, change: new Change(), forecaster: new Forecaster(),
});

// Each app has its own draft, which outlives a visit to another page.
const drafts = new Map();

// send has the ground read a chosen file. A later choice replaces it.
async function send(draft, name, path, file) {
  draft[name]?.stop.abort();
  const sent = draft[name] = {file, share: 0, stop: new AbortController()};
  // An archive is the code of the app file that it was chosen beside, or else of the first to follow.
  for (const archive of [draft.archive, draft.fix]) if (archive) archive.beside ??= draft.spec;
  redraw();
  try {
    Object.assign(sent, await upload(path, file, share => { sent.share = share; redraw(); }, sent.stop.signal));
  } catch (error) {
    sent.error = error;
  }
  redraw();
  return sent;
}

function dropArchive(draft, name) {
  draft[name].stop.abort();
  draft[name] = null;
  redraw();
}

async function chooseSpec(draft, file) {
  // What an earlier file ticked goes with it. What the person ticked stays.
  if (draft.suggested === String([...draft.targets].sort())) draft.targets.clear();
  draft.suggested = null;
  draft.waves = draft.waves.filter(wave => !draft.fileWaves.includes(wave));
  const sent = await send(draft, 'spec', 'specs', file);
  if (sent !== draft.spec || !sent.answer) return;
  if (draft.fileOf && draft.fileOf !== sent.answer.app) dropReleases(draft);
  for (const name of ['archive', 'fix']) if (draft[name] && draft[name].beside.answer?.app !== sent.answer.app) dropArchive(draft, name);
  // A typed secret outlives an edit of its app's file, and reaches no other app.
  const typed = draft.fileOf === sent.answer.app ? draft.secrets : {};
  draft.secrets = Object.fromEntries(Object.entries(typed).filter(([name]) => sent.answer.secrets?.includes(name)));
  draft.fileOf = sent.answer.app;
  // Its waves are set at once, and empty, so that nothing can be deployed past its canary while their clusters are looked up.
  // Waves that were made by hand take their place, unless they were added to an earlier file's.
  const ownWaves = (draft.waves.length === 0 || draft.fileWaves.length > 0) && sent.answer.waves?.first || [];
  draft.fileWaves = ownWaves.map(() => new Set());
  draft.waves.unshift(...draft.fileWaves);
  const [known, rows] = await Promise.all([read('clusters') ?? get('clusters'), get(withQuery('status', {app: sent.answer.app, noForecast: true}))]).catch(() => []);
  if (!known || sent !== draft.spec) return;
  for (const [i, targets] of ownWaves.entries()) for (const name of targetsOf({targets}, known, rows)) draft.fileWaves[i].add(name);
  if (draft.targets.size === 0) suggestTargets(draft, known, rows);
  redraw();
}

function suggestTargets(draft, known, rows) {
  const {answer} = draft.spec, unknown = answer.targets?.clusters?.filter(name => !known.some(cluster => cluster.name === name)) ?? [];
  if (unknown.length > 0) draft.spec.unknown = unknown;
  else for (const name of targetsOf(answer, known, rows)) draft.targets.add(name);
  draft.suggested = String([...draft.targets].sort());
}

// dropReleases forgets what was chosen to run, which is one app's code.
function dropReleases(draft) {
  for (const sent of [draft.archive, draft.fix]) sent?.stop.abort();
  Object.assign(draft, {archive: null, fix: null});
  Object.assign(draft.values, {release: 'own', hotfix: 'none', builtOn: undefined});
}

// targetsOf are the clusters that a file names, or else those that have its app.
function targetsOf({targets}, known, rows) {
  const {clusters = [], labels} = targets ?? {};
  if (clusters.length === 0 && !labels) return rows.filter(row => !row.desired.removal).map(row => row.cluster);
  const picks = cluster => (clusters.length === 0 || clusters.includes(cluster.name)) && Object.entries(labels ?? {}).every(([key, value]) => cluster.labels?.[key] === value);
  return known.filter(picks).map(cluster => cluster.name);
}

function fileField(draft, name, label, choose, hint, describe) {
  const sent = draft[name];
  // Emptying the input lets the same file be chosen again after an edit.
  const onchange = ({target}) => { if (target.files[0]) choose(target.files[0]); target.value = ''; };
  return h('div.file', {key: name}, h('label.field', label, h('input', {type: 'file', name, onchange})), h('div', {role: 'status'},
    !sent ? muted(hint) : sent.error ? problem(sent.error) : [h('b', sent.file.name), ': ', sent.answer ? describe(sent.answer)
      : [h('progress', {max: 1, value: sent.share}), sent.share < 1 ? ' sending' : ' unpacking']]));
}

// waves gives each early wave the targets that no earlier one has taken.
function waves(draft) {
  const left = new Set(draft.targets);
  return draft.waves.map(chosen => {
    const offered = new Set(left), clusters = [...chosen].filter(name => left.delete(name)).sort();
    return {chosen, offered, clusters};
  });
}

// narrowerTargets says which targets one archive can serve, if it is for more than that. Only the command line reads an artifact for each.
function narrowerTargets({spec, targets, values}) {
  const by = spec?.answer?.artifactBy;
  if (!by || targets.size < 2 || values.release !== 'own' && values.hotfix !== 'archive') return null;
  const architectures = ({labels, architectures}) => labels?.architecture ? [labels.architecture] : architectures ?? [];
  const kinds = (read('clusters') ?? []).filter(({name}) => targets.has(name)).map(architectures);
  if (by === 'architecture' && kinds.length > 0 && kinds.every(kind => kind.length === 1 && kind[0] === kinds[0][0])) return null;
  return `${by === 'cluster' ? 'a single cluster' : 'clusters of one architecture'}, since the file has an artifact for each ${by}`;
}

function missing(draft) {
  const {spec, targets, secrets} = draft;
  return [
    !spec?.answer && 'an app file', !releaseOf(draft) && 'an archive', targets.size === 0 && 'at least one cluster',
    spec?.answer?.secrets?.some(name => !secrets[name]) && 'a value for each secret', waves(draft).some(wave => wave.clusters.length === 0) && 'a cluster for each wave',
    draft.values.hotfix === 'archive' && !draft.fix?.answer && 'the hotfix’s archive', narrowerTargets(draft),
  ].filter(Boolean);
}

const choice = ({archive, targets}) => `${archive?.answer?.release} ${[...targets].sort()}`;

// stored is the release to deploy: that with its images inflated, unless a target's level or quota is too low.
function stored(draft, archive = draft.archive) {
  const given = archive?.answer, old = (read('clusters') ?? []).some(({name, level}) => draft.targets.has(name) && level < 2);
  return given?.inflated && given.inflated.runtime === draft.spec?.answer?.spec.runtime && !old && draft.overQuota !== choice(draft) ? given.inflated : given;
}

// releaseOf is the part of a submission that says what to run, or undefined if that is not chosen yet.
function releaseOf(draft) {
  // An archive that is on its way, or was refused, must not give way to the release that the file names.
  const {release} = draft.values, own = draft.archive ? stored(draft)?.release : draft.spec?.answer?.release;
  if (release === 'own') return own && {release: own};
  return release === 'running' ? {running: true} : {releaseOf: Number(release)};
}

function releaseField(draft) {
  const app = draft.spec?.answer?.app, apps = app && read('apps', anyApp);
  if (!apps) return null;
  if (!apps.includes(app)) return void (draft.values.release = 'own');
  const earlier = read(withQuery('history', {app, limit: 20}), app)?.filter(entry => entry.action === 'deploy' && entry.clusters.some(outcome => outcome.release)) ?? [];
  return select(draft.values, 'release', 'Release', [
    ['own', draft.spec.answer.release ? 'that of the archive, or else of the file' : 'that of the archive'], ['running', 'what each cluster runs, with no bytes to send'],
    ...earlier.map(entry => [String(entry.generation), `that of generation ${entry.generation} ${entry.version ?? ''}`.trim()]),
  ]);
}

// narrow drops the clusters that would get nothing new, as lodestar apply does.
async function narrow(draft) {
  const deploy = {...submission(draft), waves: undefined, hotfix: undefined};
  const [found] = await post('comparisons', {deploys: [deploy]}).catch(refusal => [{refusal}]);
  if (found.refusal) return announce(`Compare ${deploy.app}`, found.refusal);
  draft.targets = new Set(found.differing);
  draft.unchanged = draft.targets.size === 0;
  redraw();
}

function submission(draft) {
  const {spec: {answer: file}, values} = draft, first = waves(draft).map(({clusters}) => ({clusters}));
  return {
    action: 'deploy', app: file.app, version: file.version, spec: file.spec, ...releaseOf(draft), ownReleases: file.artifactBy === 'cluster', secrets: draft.secrets, targets: {clusters: [...draft.targets].sort()},
    priority: values.priority, message: values.message, required: file.required || values.required, abandon: values.abandon, breakFreeze: values.breakFreeze,
    hotfix: {running: {}, archive: {release: stored(draft, draft.fix)?.release, builtOn: Number(values.builtOn) || undefined}}[values.hotfix],
    notBefore: values.at ? `${values.at}:00Z` : undefined,
    waves: first.length > 0 ? {first, manual: values.manual, tolerate: Number(values.tolerate || 0)} : undefined,
  };
}

// In bytes a millisecond. A deploy is saved once its release is on a second replica.
const slowestCopy = 5000;

// The ground keeps an unused release only for some minutes.
async function deliver(draft, request) {
  const save = () => post('generations', request, {patience: savePatience + (stored(draft)?.size ?? 0) / slowestCopy});
  try {
    return await save();
  } catch (error) {
    if (error.kind !== 'incomplete' || !(draft.archive ?? draft.fix)) throw error;
    for (const {file} of [draft.archive, draft.fix].filter(Boolean)) await upload('archives', file);
    return save();
  }
}

async function commit(draft) {
  if (!draft.forecaster.answer && !draft.change.locked) return draft.forecaster.insist();
  const saved = await draft.change.send(draft.forecaster.pinned(submission(draft)), request => deliver(draft, request));
  if (saved === null) return;
  if (saved) drafts.delete(draft.app);
  else draft.forecaster.renew();
  const {page, query} = route();
  if (page !== 'deploy' || (query.app ?? '') !== draft.app) announce(`Deploy ${draft.spec.answer.app}`, draft.change.error);
  else if (saved) location.hash = href('app', {name: saved.app});
}

export function deployPage({app = ''}) {
  if (!deploys()) return [heading('Deploy'), empty('Your role lets you look, but not deploy.')];
  if (!drafts.has(app)) drafts.set(app, blank(app));
  const draft = drafts.get(app), clusters = read('clusters') ?? [], {change, forecaster, values} = draft, needed = missing(draft);
  if (forecaster.error?.kind === 'over-quota' && forecaster.question.includes(draft.archive?.answer?.inflated?.release)) draft.overQuota = choice(draft);
  const bytes = stored(draft)?.size;
  if (!change.locked) forecaster.follow(needed.length === 0 && {submission: submission(draft), size: bytes, missing: bytes}, draft.archive?.replica);
  return [heading(`Deploy ${app}`.trim()), form(h('div.columns.deploy',
    h('fieldset', {disabled: change.locked},
      card('1. What', null, h('div.fields',
        fileField(draft, 'spec', 'App file', file => chooseSpec(draft, file), 'The YAML file that lodestar deploy -f reads.', file => [`the app ${file.app} `, app && file.app !== app && warning(`not ${app}`),
          draft.spec.unknown && warning(`It targets ${draft.spec.unknown.join(', ')}, and there is no such cluster. Mend the file, or tick the clusters yourself.`)]),
        releaseField(draft),
        values.release === 'own' && fileField(draft, 'archive', 'Archive', file => send(draft, 'archive', 'archives', file), 'A tar, a zip or an image archive. It replaces spec.artifact.',
          () => [`${size(bytes)}, release `, releaseName({release: stored(draft).release, version: draft.spec?.answer?.version}),
            draft.overQuota === choice(draft) && warning(' Inflated, it is over a quota. Its layers stay compressed, so upgrades may send far more.')]),
        values.release === 'own' && draft.archive && draft.spec?.answer?.release && h('p.actions', button('Use the file’s release instead', () => dropArchive(draft, 'archive'))),
        draft.spec?.answer?.secrets?.map(name => secret(draft.secrets, name)))),
      card('2. Where', null, h('div.fields', picker('Clusters', clusters, draft.targets),
        h('p.actions', button('Keep those that differ', () => narrow(draft), {disabled: needed.length > 0 || values.release !== 'own'}),
          draft.unchanged && draft.targets.size === 0 && muted('Nothing differs on those clusters.')),
        waveFields(draft, clusters))),
      card('3. How', null, h('div.fields', priorityField(values), input(values, 'at', 'Send now, but begin at (UTC)', {type: 'datetime-local'}), messageField(values),
        requiredField(draft), checkbox(values, 'abandon', 'Waive required generations that have not finished, and what is stuck in Kubernetes'), freezeField(values), hotfixFields(draft)))),
    card('4. Forecast', null, needed.length > 0 && empty(`A forecast needs ${new Intl.ListFormat('en-GB').format(needed)}.`), forecaster.describe(), problem(change.error),
      h('footer', change.button(forecaster.answer ? `Deploy generation ${forecaster.answer.generation}` : 'Deploy', forecaster.ready, () => commit(draft))))))];
}

const hotfixFields = draft => [
  select(draft.values, 'hotfix', 'Hotfix', [['none', 'none'], ['running', 'first, these settings on what runs'], ['archive', 'first, a fix built on what runs']]),
  draft.values.hotfix === 'archive' && [
    fileField(draft, 'fix', 'The hotfix’s archive', file => send(draft, 'fix', 'archives', file), 'The change, made to the release that runs.', () => ['release ', releaseName(stored(draft, draft.fix))]),
    input(draft.values, 'builtOn', 'Built on generation', {type: 'number', min: 1, placeholder: 'the oldest that runs'}),
  ],
];

const requiredField = ({spec, values}) => spec?.answer?.required
  ? checkbox(spec.answer, 'required', 'Required, as the file says: no later generation may skip it', {disabled: true})
  : checkbox(values, 'required', 'Required: no later generation may skip it');

function addWave(draft) {
  draft.waves.push(new Set());
  draw();
  [...document.querySelectorAll('.picker')].at(-1).querySelector('button, input')?.focus();
}

const waveFields = (draft, clusters) => [
  waves(draft).map(({chosen, offered}, i) => picker(i === 0 ? 'Wave 1, the canary' : `Wave ${i + 1}`, clusters.filter(({name}) => offered.has(name)), chosen)),
  h('p.actions',
    button(draft.waves.length > 0 ? 'Add a wave' : 'Add a canary', () => addWave(draft), {key: 'add', disabled: draft.targets.size < draft.waves.length + 2}),
    draft.waves.length > 0 && button('Drop the last wave', () => { draft.waves.pop(); redraw(); }),
    muted('The other clusters wait for its success. A failure halts them.')),
  draft.waves.length > 0 && [
    checkbox(draft.values, 'manual', 'Open each later wave by hand'),
    input(draft.values, 'tolerate', 'Silent clusters to tolerate', {type: 'number', min: 0, placeholder: '0'}),
  ],
];
