// A generation's way to one cluster. What was reported is kept apart from what is forecast.

import {h} from './dom.js';
import {money, relative, sentence, size} from './format.js';
import {now} from './live.js';
import {age, fold, lastSeen, logs, meter, muted, priority, releaseName, sightingOf, successWord, toSend, when} from './parts.js';
import {needsAttention, observedState, reasonOf, states} from './state.js';

// step's kind is a state, or "forecast".
const step = (kind, title, time, ...detail) => h('li', {key: title, class: kind},
  h('span.dot', {'aria-hidden': 'true'}, states[kind]?.sign),
  h('div', h('div.title', h('b', title), time && h('span.nowrap', kind === 'forecast' && muted(Date.parse(time) > now() ? 'forecast ' : 'was due '), when(time))), h('div.detail', detail)));

export function journey({status, saved, by, intentArrived, intentDue, after, forecast, places = [], problems = [], outcome}) {
  const {desired, observed, cluster} = status, pending = outcome.state === 'pending';
  const latest = observedState(status), state = outcome.state === 'rolling-out' && latest === 'stuck' ? latest : outcome.state;
  return h('div', h('ol.journey',
    step('running', `Generation ${desired.generation} saved`, saved, `${sentence(desired.action)}${desired.purge ? ', deleting its data,' : ''} by ${by} `, releaseName(desired), ' ', priority(desired.priority),
      outcome.restores && `, back to generation ${outcome.restores}`),
    pending && [
      forecast.silent?.map(relay => step('stuck', `Relay ${relay} is silent`, null, 'Nothing that must pass it has a time.')),
      forecast.cost && step('forecast', `It should cost ${money(forecast.cost)}`, null, `Over ${forecast.paidOver.join(' and ')}.`),
      hops(forecast, places),
      intentArrived ? step('running', `${cluster} has confirmed the intent`)
        : step('forecast', `The intent reaches ${cluster}`, intentDue, 'No report has confirmed it yet.'),
      after && step('pending', `Waits for required generation ${after}`),
      step(status.halted ? 'halted' : 'forecast', status.halted ? 'Halted' : `Runs on ${cluster}`, status.eta,
        sentence(reasonOf(status)), Date.parse(status.eta) <= now() && '. By the plan it should be running by now'),
    ],
    status.pauseMissed && step('halted', 'The pause came too late', null, 'It had begun by then.'),
    problems.map(problem => step('stuck', sentence(problem))),
    !pending && step(state, `${state === 'running' ? successWord(status, desired.generation) : states[state].word} on ${cluster}`, outcome.time,
      h('span.text', sentence(outcome.reason ?? (state === 'running' ? '' : observed?.reason))), status.hold && h('div', `Held by the crew: ${status.hold}`), logs(outcome.logs)),
    !pending && observed?.probation && step('forecast', 'Its probation ends', observed.probation.until,
      h('span.text', sentence([observed.probation.waits, observed.probation.fallsBackTo && `a failure brings back generation ${observed.probation.fallsBackTo}`].filter(Boolean).join('; ')))),
    state === 'running' && needsAttention(status) && step(latest, `Now ${states[latest].word.toLowerCase()}`, null, h('span.text', sentence(reasonOf(status)))),
    outcome.state === 'failed' && observed?.release && observed.release !== outcome.release && observed.healthy >= observed.replicas && step('superseded', 'Turned back to the last good release', null, releaseName(observed)),
    forecast.confirmed && step('forecast', 'Its report is back on the ground', forecast.confirmed)),
    h('p.last', 'Last report: ', lastSeen(status), observed && [' ', releaseName(observed)], sightingOf(status) && [' ', age(sightingOf(status))]));
}

const makingStep = ({computer, since, ahead, effort, seconds = 0}) => computer
  ? step('pending', `Its patch is being made on ${computer}`, since, `At the ${effort} effort, which should take about ${Math.max(seconds, 1)} s.`)
  : step('pending', 'Its patch waits to be made', since, ahead > 0 ? `It is number ${ahead + 1} in the queue.` : 'It is next.');

function hops(forecast, places) {
  const route = forecast.route ?? [], total = Math.max(forecast.bytes, ...places.map(place => place.held + place.sending));
  const holding = place => place && h('div',
    meter(total, {held: place.held, sending: place.sending}),
    `${place.name} holds ${size(place.held)}`, place.sending > 0 && `, with ${size(place.sending)} on the way to it`,
    place.asOf && muted(` (its word from ${relative(place.asOf)})`));
  const passed = places.filter(place => !route.some(hop => hop.to === place.name))
    .sort((a, b) => (b.name === route[0]?.from) - (a.name === route[0]?.from));
  return [
    forecast.making && makingStep(forecast.making),
    (forecast.bytes > 0 || passed.length > 0) && step('pending', `${toSend(forecast)} yet to arrive`, null,
      forecast.estimated && `An estimate, until the patch is made${forecast.hurried ? `: ~${size(forecast.hurried)} if that has to be hurried` : ''}.`, fold('places', passed, 5, shown => shown.map(holding))),
    route.map(hop => step('forecast', `${hop.from} → ${hop.to}`, hop.arrives, 'Leaves ', when(hop.leaves), holding(places.find(place => place.name === hop.to)))),
  ];
}
