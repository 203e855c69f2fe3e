import {read} from '../live.js';
import {card, choice, filter, heading} from '../parts.js';
import {matcher} from '../route.js';
import {lanes, legend, plannedAndReal, readContacts, timeline} from '../timeline.js';

const spans = [['24', '24 h'], ['6', '6 h'], ['72', '3 days']];
const kinds = {outbound: lane => lane.outbound, booked: lane => lane.booked > 0, return: lane => !lane.outbound};

export function contactsPage(query) {
  const hours = Number((spans.find(([value]) => value === query.hours) ?? spans[0])[0]);
  const contacts = readContacts(hours), clusters = read('clusters');
  const wanted = matcher(query.sites), kind = Object.hasOwn(kinds, query.links) ? kinds[query.links] : kinds.outbound;
  const lines = contacts && clusters && lanes(contacts, clusters).filter(lane => kind(lane) && wanted(lane.from, lane.to));
  return [
    heading('Contacts', filter('sites', 'Filter sites'),
      choice('links', 'Links', [['outbound', 'Outbound'], ['booked', 'With cargo'], ['return', 'Return']]), choice('hours', 'Time ahead', spans)),
    lines && card('What each contact will carry', legend(), timeline(lines, hours)),
    lines && card('Planned and real', null, plannedAndReal(lines)),
  ];
}
