// A deploy from two files, with its forecast beside the form.

import {Forecaster} from '../actions/forecast.js';
import {Change, checkbox, form, input, messageField, picker, priorityField} from '../actions/form.js';
import {post, upload} from '../api.js';
import {draw, h, redraw} from '../dom.js';
import {size} from '../format.js';
import {deploys, live, read} from '../live.js';
import {button, card, empty, heading, muted, problem, releaseName} from '../parts.js';
import {href} from '../route.js';

const blank = () => ({
  spec: null, archive: null, secrets: {}, targets: new Set(), waves: [], values: {priority: 'routine'}, change: new Change(), forecaster: new Forecaster(),
});

// The draft outlives a visit to another page.
let draft = blank();

// send has the ground read a chosen file. A later choice replaces it.
async function send(name, path, file) {
  const sent = draft[name] = file ? {file, share: 0} : null;
  redraw();
  if (!sent) return;
  try {
    sent.answer = await upload(path, file, share => { sent.share = share; redraw(); });
  } catch (error) {
    sent.error = error;
  }
  redraw();
}

async function chooseSpec(file) {
  draft.secrets = {};
  await send('spec', 'specs', file);
  if (draft.targets.size > 0) return;
  for (const row of live.apps.get(draft.spec?.answer?.app)?.values() ?? []) if (row.desired.action !== 'remove') draft.targets.add(row.cluster);
}

function fileField(name, label, choose, hint, describe) {
  const sent = draft[name];
  // Emptying the input lets the same file be chosen again after an edit.
  const onchange = ({target}) => { if (target.files[0]) choose(target.files[0]); target.value = ''; };
  return h('div.file', {key: name}, h('label.field', label, h('input', {type: 'file', name, onchange})), h('div', {role: 'status'},
    !sent ? muted(hint) : sent.error ? problem(sent.error) : [h('b', sent.file.name), ': ', sent.answer ? describe(sent.answer)
      : [h('progress', {max: 1, value: sent.share}), sent.share < 1 ? ' sending' : ' unpacking']]));
}

// waves gives each early wave the targets that no earlier one has taken.
function waves() {
  const left = new Set(draft.targets);
  return draft.waves.map(chosen => {
    const offered = new Set(left), clusters = [...chosen].filter(name => left.delete(name)).sort();
    return {chosen, offered, clusters};
  });
}

function missing() {
  const {spec, archive, targets, secrets} = draft;
  return [
    !spec?.answer && 'an app file', !archive?.answer && 'an archive', targets.size === 0 && 'at least one cluster',
    spec?.answer?.secrets?.some(name => !secrets[name]) && 'a value for each secret', waves().some(wave => wave.clusters.length === 0) && 'a cluster for each wave',
  ].filter(Boolean);
}

function submission() {
  const {spec: {answer: file}, archive, values} = draft, first = waves().map(({clusters}) => ({clusters}));
  return {
    action: 'deploy', app: file.app, spec: file.spec, release: archive.answer.release, secrets: draft.secrets, targets: {clusters: [...draft.targets].sort()},
    priority: values.priority, message: values.message, required: file.required || values.required, abandon: values.abandon,
    notBefore: values.at ? `${values.at}:00Z` : undefined,
    waves: first.length > 0 ? {first, manual: values.manual, tolerate: Number(values.tolerate || 0)} : undefined,
  };
}

// The ground keeps an unused release only for some minutes.
async function deliver(request) {
  try {
    return await post('generations', request);
  } catch (error) {
    if (error.kind !== 'incomplete') throw error;
    await upload('archives', draft.archive.file);
    return post('generations', request);
  }
}

async function commit() {
  const saved = await draft.change.send(draft.forecaster.pinned(submission()), deliver);
  if (!saved) return draft.forecaster.renew();
  draft = blank();
  location.hash = href('app', {name: saved.app});
}

export function deployPage() {
  if (!deploys()) return [heading('Deploy'), empty('Your role lets you look, but not deploy.')];
  const clusters = read('clusters') ?? [], {change, forecaster, values} = draft, needed = missing(), bytes = draft.archive?.answer?.size;
  if (!change.locked) forecaster.follow(needed.length === 0 && {submission: submission(), size: bytes, missing: bytes});
  return [heading('Deploy'), form(h('div.columns.deploy',
    h('fieldset', {disabled: change.locked},
      card('1. What', null, h('div.fields',
        fileField('spec', 'App file', chooseSpec, 'The YAML file that lodestar deploy -f reads.', file => `the app ${file.app}`),
        fileField('archive', 'Archive', file => send('archive', 'archives', file), 'A tar, a zip or an image archive. It replaces spec.artifact.',
          archive => [`${size(archive.size)}, release `, releaseName(archive.release)]),
        draft.spec?.answer?.secrets?.map(name => input(draft.secrets, name, `Secret ${name}`, {type: 'password', autocomplete: 'off'})))),
      card('2. Where', null, h('div.fields', picker('Clusters', clusters, draft.targets), waveFields(clusters))),
      card('3. How', null, h('div.fields', priorityField(values), input(values, 'at', 'Send now, but begin at (UTC)', {type: 'datetime-local'}), messageField(values),
        checkbox(values, 'required', 'Required: no later generation may skip it'), checkbox(values, 'abandon', 'Waive required generations that have not begun')))),
    card('4. Forecast', null, needed.length > 0 && empty(`A forecast needs ${new Intl.ListFormat('en-GB').format(needed)}.`), forecaster.describe(), problem(change.error),
      h('footer', change.button(forecaster.answer ? `Deploy generation ${forecaster.answer.generation}` : 'Deploy', forecaster.answer, commit)))))];
}

function addWave() {
  draft.waves.push(new Set());
  draw();
  [...document.querySelectorAll('.picker')].at(-1).querySelector('button, input')?.focus();
}

const waveFields = clusters => [
  waves().map(({chosen, offered}, i) => picker(i === 0 ? 'Wave 1, the canary' : `Wave ${i + 1}`, clusters.filter(({name}) => offered.has(name)), chosen)),
  h('p.actions',
    button(draft.waves.length > 0 ? 'Add a wave' : 'Add a canary', addWave, {key: 'add', disabled: draft.targets.size < draft.waves.length + 2}),
    draft.waves.length > 0 && button('Drop the last wave', () => { draft.waves.pop(); redraw(); }),
    muted('The other clusters wait for its success. A failure halts them.')),
  draft.waves.length > 0 && [
    checkbox(draft.values, 'manual', 'Open each later wave by hand'),
    input(draft.values, 'tolerate', 'Silent clusters to tolerate', {type: 'number', min: 0, placeholder: '0'}),
  ],
];
