// The audit trail.

import {fetchJson, reportErrors} from './api.js';
import {addClickListener, createCells, createElement, createTable, formatDateTime, getElement, replaceContent, setEnabled} from './dom.js';

const PAGE_SIZE = 100;

let events = [];
let cursor = '';

export const loadAuditTrail = () => loadPage([], '');

async function loadPage(newerEvents, pageCursor) {
  const page = await fetchJson('v1/audit', {cursor: pageCursor, limit: PAGE_SIZE});
  events = [...newerEvents, ...page.events];
  cursor = page.cursor;
  setEnabled('older-events', cursor !== undefined);
  getElement('audit-start').textContent = `Before ${formatDateTime(page.complete_since)}, it has only the changes of rules`;
  replaceContent('audit-events', createTable(['Time', 'Actor', 'Type', 'Subject', 'Details'], events.map(event => createElement('tr', {},
    createCells(formatDateTime(event.at), event.actor, event.type, event.subject, createElement('span', {class: 'wrap'}, event.details))))));
}

addClickListener('older-events', () => reportErrors(() => loadPage(events, cursor)));
