// The scans and verdicts of one parcel.

import {fetchJson} from './api.js';
import {
  addSubmitListener, createBadge, createCells, createElement, createFailureNotice, createPlaceholder, createTable, getElement,
  replaceContent,
} from './dom.js';

const COLOR_BY_VERDICT = {clear: 'green', inspect: 'amber', block: 'red'};

let latestSearch = null;

const createRow = (...contents) => createElement('tr', {}, ...createCells(...contents.map(content => content ?? '')));

function renderTable(id, headings, rows) {
  replaceContent(id, rows.length > 0 ? createTable(headings, rows) : createPlaceholder('None within the retention.'));
}

function renderHistory(history) {
  replaceContent('parcel-gaps', ...history.gaps.map(gap => createFailureNotice({
    message: `${gap.coordinator}, from ${gap.from ?? 'the start'} to ${gap.to ?? 'now'}: ${gap.reason}`,
  })));
  renderTable('parcel-decisions', ['Time', 'Type', 'Station', 'Verdict', 'Rules', 'Version', 'Query'],
    history.decisions.map(decision => createRow(
      decision.at, decision.type, decision.scan.station, createBadge(COLOR_BY_VERDICT[decision.verdict], decision.verdict),
      decision.rule_ids.join(', '), decision.rule_version, decision.query_id)));
  renderTable('parcel-scans', ['Time', 'Station', 'Shipper', 'Consignee', 'Destination', 'HS code', 'Description'],
    history.scans.map(scan => createRow(
      scan.scanned_at, scan.station, scan.shipper, scan.consignee, scan.destination, scan.hs_code, scan.description)));
}

async function searchParcel() {
  const search = fetchJson(`v1/parcels/${encodeURIComponent(getElement('parcel').value)}`);
  latestSearch = search;
  ['parcel-decisions', 'parcel-scans'].forEach(id => replaceContent(id));
  replaceContent('parcel-gaps', createPlaceholder('Searching…'));
  const render = await search.then(
    history => () => renderHistory(history),
    error => () => replaceContent('parcel-gaps', createFailureNotice(error)));
  if (search === latestSearch) {
    render();
  }
}

addSubmitListener('parcel-search', searchParcel);
