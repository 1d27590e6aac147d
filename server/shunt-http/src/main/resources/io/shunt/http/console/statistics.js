// Which rules matched screened scans, and which never did.

import {fetchJson} from './api.js';
import {
  addSubmitListener, createBadge, createCells, createElement, createFailureNotice, createGapNotices, createPlaceholder, createTable,
  formatCount, getElement, replaceContent,
} from './dom.js';

const MAX_LISTED_COUNT = 200;

let latestRequest = null;

function renderList(id, headings, rows, emptyText) {
  const omittedCount = rows.length - MAX_LISTED_COUNT;
  const listedRows = rows.slice(0, MAX_LISTED_COUNT)
    .map(([ruleId, ...cells]) => createElement('tr', {}, createCells(createElement('code', {class: 'wrap'}, ruleId), ...cells)));
  replaceContent(id,
    rows.length > 0 ? createTable(headings, listedRows) : createPlaceholder(emptyText),
    omittedCount > 0 ? createPlaceholder(`${formatCount(omittedCount)} more rules are listed by shunt rules statistics.`) : '');
}

function renderStatistics(statistics) {
  replaceContent('statistics-gaps', ...createGapNotices(statistics.gaps),
    statistics.estimated ? createPlaceholder('The largest counts are estimates.') : '');
  const counts = [['enforce', statistics.rule_counts], ['shadow', statistics.shadow_rule_counts]]
    .flatMap(([mode, countByRuleId]) => Object.entries(countByRuleId).map(([ruleId, count]) => ({ruleId, mode, count})))
    .sort((first, second) => second.count - first.count);
  renderList('matched-rules', ['Rule', 'Mode', 'Scans'],
    counts.map(({ruleId, mode, count}) => [ruleId, mode === 'shadow' ? createBadge('gray', mode) : mode, formatCount(count)]),
    'No rule matched a scan.');
  renderList('unmatched-rules', ['Rule without a match'], statistics.unmatched_rule_ids.map(ruleId => [ruleId]),
    'Every active rule matched a scan.');
}

async function loadStatistics() {
  const hours = getElement('statistics-hours').value;
  const from = hours === '' ? '' : new Date(Date.now() - hours * 3_600_000).toISOString();
  const request = fetchJson('v1/rules/statistics', {from, unmatched: true, deadline_ms: 12_000});
  latestRequest = request;
  ['matched-rules', 'unmatched-rules'].forEach(id => replaceContent(id));
  replaceContent('statistics-gaps', createPlaceholder('Counting…'));
  const render = await request.then(
    statistics => () => renderStatistics(statistics),
    error => () => replaceContent('statistics-gaps', createFailureNotice(error)));
  if (request === latestRequest) {
    render();
  }
}

addSubmitListener('statistics', loadStatistics);
