// The contact plan as a file, and the sites that have yet to hear of its last change.

import {Change, checkbox, form, input, select} from './actions/form.js';
import {get, withQuery} from './api.js';
import {closeDialog, openDialog} from './dialog.js';
import {h, redraw} from './dom.js';
import {save} from './download.js';
import {count, inConsoleWords, relative, sentence} from './format.js';
import {hasRole, read} from './live.js';
import {announce} from './notices.js';
import {button, card, fold, muted, problem, table, warning, when} from './parts.js';
import {upload} from './upload.js';
import {askForTime} from './wanted.js';

export const planButtons = () => h('div.actions', button('Download the plan', downloadPlan), button('Ask for more time', askForTime), hasRole('admin') && button('Change the plan', changePlan));

function downloadPlan() {
  const values = {format: 'csv'};
  let error = null;
  async function fetchIt() {
    try {
      const {text} = await get(withQuery('plan', {format: values.format, site: values.site?.trim()}));
      save(new Blob([text], {type: 'application/octet-stream'}), values.format === 'csv' ? 'contacts.csv' : 'contacts.ionrc');
      closeDialog();
    } catch (refusal) {
      error = refusal;
      redraw();
    }
  }
  openDialog('Download the plan', () => form(h('p', 'The file has absolute times, so you can edit it and apply it again.'),
    h('fieldset.fields', select(values, 'format', 'Format', [['csv', 'CSV'], ['ion', 'ION']]), input(values, 'site', 'Only to and from this site', {placeholder: 'all'})),
    problem(error), h('footer', button('Close', closeDialog), button('Download', fetchIt, {class: 'primary'}))));
}

const base64 = file => new Promise((resolve, reject) => Object.assign(new FileReader(), {
  onload: ({target}) => resolve(target.result.slice(target.result.lastIndexOf(',') + 1)), onerror: () => reject(new Error(`${file.name} could not be read`)),
}).readAsDataURL(new Blob([file], {type: 'application/octet-stream'})));

// The body goes in parts, since a plan may be larger than a proxy allows.
const send = async plan => (await upload('contacts', new Blob([JSON.stringify(plan)]), null, null, {method: 'PUT', json: true})).answer;

// changePlan saves nothing until a dry run of the same file and choices has been shown.
function changePlan() {
  const values = {}, change = new Change();
  let file = null, trial = null;
  const request = () => ({...file, merge: Boolean(values.merge), epoch: values.epoch ? `${values.epoch}:00Z` : undefined});
  async function choose(chosen) {
    [file, trial] = [null, null];
    await base64(chosen).then(content => { file = {name: chosen.name, file: content}; }, error => { trial = {error}; });
    redraw();
  }
  function rehearse() {
    const asked = `${values.merge} ${values.epoch}`;
    if (!file || trial?.asked === asked) return;
    const own = trial = {asked};
    send({...request(), dryRun: true}).then(answer => { own.answer = answer; }, error => { own.error = error; }).then(redraw);
  }
  async function commit() {
    const answer = await change.send(request(), send);
    if (answer === null) return;
    if (!isOpen()) announce('Change the plan', change.error);
    else if (answer) closeDialog();
  }
  // Emptying the input lets the same file be chosen again after an edit.
  const onchange = ({target}) => { if (target.files[0]) choose(target.files[0]); target.value = ''; };
  const isOpen = openDialog('Change the plan', () => {
    if (!change.locked) rehearse();
    return form(
      h('p', values.merge ? 'The file replaces only the directions that it names, over the time that it spans.' : 'The file replaces the whole plan from its first contact on. Links that it leaves out end there.'),
      h('fieldset.fields', {disabled: change.locked},
        h('div.file', h('label.field', 'Plan, as CSV, ION or HDTN', h('input', {type: 'file', name: 'plan', onchange})), file && h('b', file.name)),
        input(values, 'epoch', 'Relative times count from (UTC)', {type: 'datetime-local'}), checkbox(values, 'merge', 'Merge: keep the links that the file does not name')),
      h('div.forecast', {role: 'status'}, trial?.answer ? amendment(trial.answer) : trial && !trial.error && muted('Checking…')), problem(trial?.error), problem(change.error),
      h('footer', button('Close', closeDialog), change.button('Save the plan', trial?.answer?.changes?.length > 0, commit)));
  });
}

const amendment = ({changes, warnings}) => [
  h('p', changes?.length > 0 ? 'Nothing is saved yet. This would change:' : 'Nothing changes.'),
  fold('changes', changes ?? [], 20, shown => h('ul', shown.map(text => h('li', text)))),
  fold('plan warnings', warnings ?? [], 20, shown => shown.map(text => h('p', warning(sentence(inConsoleWords(text)))))),
];

export function behindCard() {
  const lags = read('plan/behind')?.toSorted((a, b) => Boolean(a.next) - Boolean(b.next));
  return lags?.length > 0 && card('Behind', muted(`${count(lags.length, 'site')} yet to confirm the last change`), fold('behind', lags, 7, shown => table(shown, lag => lag.site, {
    'Site': lag => lag.site, 'Lacks': lag => [lag.plan && 'the plan', lag.fleet && 'the fleet'].filter(Boolean).join(' and '),
    'Last heard': lag => lag.heard ? relative(lag.heard) : muted('never'), 'Next contact': lag => lag.next ? when(lag.next) : warning('none is planned'),
  })));
}
