// The scans and verdicts of one parcel.

import {fetchJson, postJson} from './api.js';
import {
  addClickListener, addSubmitListener, createBadge, createCells, createElement, createFailureNotice, createGapNotices,
  createPlaceholder, createTable, getElement, replaceContent, setEnabled,
} from './dom.js';

const COLOR_BY_VERDICT = {clear: 'green', inspect: 'amber', block: 'red'};

/** Below the timeout of fetchJson, so that replicas which do not answer are a gap in the result. */
const DEADLINE_MILLIS = 10_000;

let latestSearch = null;
let scans = [];

const formatShadowRules = row => [...row.shadow_rule_ids ?? [], ...row.shadow_truncated ? ['…'] : []].join(', ');

const createRow = (...contents) => createElement('tr', {}, ...createCells(...contents.map(content => content ?? '')));

function renderTable(id, emptyText, headings, rows) {
  replaceContent(id, rows.length > 0 ? createTable(headings, rows) : createPlaceholder(emptyText));
}

function renderHistory(history, from) {
  const emptyText = history.gaps.length > 0
    ? 'Unknown: none found, but the search has the gaps above.'
    : `None within the retention${from && ` since ${from}`}.`;
  replaceContent('parcel-gaps', ...createGapNotices(history.gaps));
  scans = history.scans;
  setEnabled('match-parcel', scans.length > 0);
  renderTable('parcel-decisions', emptyText, ['Time', 'Type', 'Station', 'Scan', 'Verdict', 'Rules', 'Shadow rules', 'Version', 'Query'],
    history.decisions.map(decision => createRow(
      decision.at, decision.type, decision.scan.station, decision.scan.id, createBadge(COLOR_BY_VERDICT[decision.verdict], decision.verdict),
      decision.rule_ids.join(', '), formatShadowRules(decision), decision.rule_version, decision.query_id)));
  renderTable('parcel-scans', emptyText, ['Time', 'Station', 'Scan', 'Shipper', 'Consignee', 'Destination', 'HS code', 'Description'],
    history.scans.map(scan => createRow(
      scan.scanned_at, scan.station, scan.id, scan.shipper, scan.consignee, scan.destination, scan.hs_code, scan.description)));
}

/** A pasted id often has spaces or invisible characters around it. A parcel may really have those, so it is searched as typed too. */
async function fetchHistory(text, from) {
  const parcels = new Set([text, text.replace(/^[\s\p{Cf}]+|[\s\p{Cf}]+$/gu, '') || text]);
  const histories = await Promise.all([...parcels].map(
    parcel => fetchJson(`v1/parcels/${encodeURIComponent(parcel)}`, {from, deadline_ms: DEADLINE_MILLIS})));
  return histories.find(history => history.scans.length + history.decisions.length > 0)
    ?? histories.find(history => history.gaps.length > 0)
    ?? histories[0];
}

async function searchParcel() {
  const from = getElement('parcel-from').value.trim();
  const search = fetchHistory(getElement('parcel').value, from);
  latestSearch = search;
  ['parcel-decisions', 'parcel-matches', 'parcel-scans'].forEach(id => replaceContent(id));
  setEnabled('match-parcel', false);
  replaceContent('parcel-gaps', createPlaceholder('Searching…'));
  const render = await search.then(
    history => () => renderHistory(history, from),
    error => () => replaceContent('parcel-gaps', createFailureNotice(error)));
  if (search === latestSearch) {
    render();
  }
}

function renderMatches(result) {
  renderTable('parcel-matches', 'None within the retention.', ['Station', 'Scan', 'Verdict', 'Matches', 'Shadow rules', 'Version'],
    result.rows.map(row => createRow(
      row.station, row.id, createBadge(COLOR_BY_VERDICT[row.verdict], row.verdict),
      (row.matches ?? []).map(match => createElement('div', {class: 'wrap'}, `${match.rule_id}: ${match.field} has ${match.item}`)),
      formatShadowRules(row), result.rule_version)));
}

/** A record has no match details, so this sweeps the parcel's scans. */
async function matchParcel() {
  const search = latestSearch;
  replaceContent('parcel-matches', createPlaceholder('Matching…'));
  const render = await postJson('v1/sweep', {
    from: scans[0].scanned_at,
    to: new Date(Date.parse(scans.at(-1).scanned_at) + 1).toISOString(),
    stations: [...new Set(scans.map(scan => scan.station))],
    where: {parcel: [scans[0].parcel]},
    include: 'all',
    match_details: true,
    deadline_ms: 12_000,
  }).then(
    result => () => renderMatches(result),
    error => () => replaceContent('parcel-matches', createFailureNotice(error)));
  if (search === latestSearch) {
    render();
  }
}

addClickListener('match-parcel', matchParcel);
addSubmitListener('parcel-search', searchParcel);
