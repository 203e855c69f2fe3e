// The extra contact time that would save the most lateness. The ground books all that waits to find it, so it is read only when asked for.

import {form, input, select} from './actions/form.js';
import {get, withQuery} from './api.js';
import {closeDialog, openDialog} from './dialog.js';
import {h, redraw} from './dom.js';
import {save} from './download.js';
import {button, fold, muted, problem, table, when} from './parts.js';

const minutes = seconds => `${Math.round(seconds / 60)} min`;
const hastened = request => {
  const rest = request.for.length + (request.more ?? 0) - 1, [{app, cluster}] = request.for;
  return `${app} on ${cluster}${rest > 0 ? ` and ${rest} more` : ''}`;
};

const requests = list => list.length === 0 ? h('p', 'No release would come sooner on those terms.') : fold('wanted', list, 10, shown => table(shown, r => `${r.from} ${r.to} ${r.end}`, {
  'Contact': r => `${r.from} to ${r.to}`, 'Ends': r => when(r.end), 'Ask for': r => `${minutes((Date.parse(r.until) - Date.parse(r.end)) / 1000)} more`,
  'Saves': r => minutes(r.savesSeconds), 'Priority': r => r.priority, 'For': hastened,
}));

export function askForTime() {
  const values = {most: '15', notice: '60', format: 'csv'};
  let search = null;
  function find() {
    const query = {mostSeconds: Math.round(values.most * 60), noticeSeconds: `${Math.round(values.notice * 60)}`, format: values.format}, asked = JSON.stringify(query);
    if (search?.asked === asked) return;
    const own = search = {asked};
    get(withQuery('contacts/wanted', query)).then(answer => { own.answer = answer; }, error => { own.error = error; }).then(redraw);
  }
  const download = () => save(new Blob([search.answer.text], {type: 'application/octet-stream'}), values.format === 'csv' ? 'wanted.csv' : 'wanted.ionrc');
  openDialog('Ask for more time', () => {
    find();
    return form(h('p', 'Send the file to your provider. Keep the rows that are granted, and merge it under Change the plan. Nothing is booked on them before that.'),
      h('fieldset.fields', input(values, 'most', 'Most minutes for each window', {type: 'number', min: 1, max: 1440}),
        input(values, 'notice', 'Minutes of notice', {type: 'number', min: 0}), select(values, 'format', 'Format', [['csv', 'CSV'], ['ion', 'ION']])),
      h('div.forecast', {role: 'status'}, search.answer ? requests(search.answer.requests) : !search.error && muted('Working it out…')), problem(search.error),
      h('footer', button('Close', closeDialog), button('Download', download, {class: 'primary', disabled: !(search.answer?.requests.length > 0)})));
  });
}
