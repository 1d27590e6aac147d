// The banner that says when the overview is stale or partial, or the cluster cannot answer.

import {createElement, formatTime, getElement, replaceContent} from './dom.js';

// A status normally follows its predecessor within the poll interval plus the timeout of a probe.
const STALE_AFTER_MILLIS = 2500;
const HISTORY_MILLIS = 120_000;
// Nodes that started within this time of each other started together, and have lost no history.
const START_SPREAD_MILLIS = 30_000;
const CATALOG_OUTAGE_WARNING = 'The catalog has no majority that this server can reach, so it refuses queries, rule changes and the status. '
  + 'Diagnose a node on its machine with: shunt node status';

let lastStatus = null;
let staleTimer;

export function markStale(error) {
  clearTimeout(staleTimer);
  const outageWarnings = error?.code === 'CATALOG_UNAVAILABLE' ? [CATALOG_OUTAGE_WARNING] : [];
  if (lastStatus === null) {
    showWarnings(false, outageWarnings);
    return;
  }
  const links = lastStatus.nodes
    .filter(node => /^https?:/.test(node.http_url) && node.id !== lastStatus.coordinator && node.health !== 'unreachable')
    .flatMap(node => [' ', createElement('a', {href: `${node.http_url}/${location.hash}`, 'data-key': node.id}, `Open ${node.id}`)]);
  showWarnings(true, [...outageWarnings, [
    `These figures are stale: ${lastStatus.coordinator} has not answered since ${formatTime(lastStatus.collected_at_millis)}.`, ...links,
  ]]);
}

export function renderWarnings(status) {
  lastStatus = status;
  clearTimeout(staleTimer);
  staleTimer = setTimeout(markStale, STALE_AFTER_MILLIS);
  showWarnings(false, [describeMissingHistory(status)].filter(warning => warning !== null));
}

function describeMissingHistory(status) {
  const expectedUptime = Math.min(HISTORY_MILLIS, Math.max(...status.nodes.map(node => node.uptime_millis)) - START_SPREAD_MILLIS);
  const ids = status.nodes
    .filter(node => node.role === 'coordinator' && (node.health === 'unreachable' || node.uptime_millis < expectedUptime))
    .map(node => `${node.id} (${node.health === 'unreachable' ? 'unreachable' : 'recently started'})`);
  return ids.length > 0 ? `Query figures and traces may be partial for ${ids.join(', ')}.` : null;
}

function showWarnings(isStale, warnings) {
  getElement('overview').classList.toggle('stale', isStale);
  const banner = getElement('warnings');
  const paragraphs = warnings.map(content => createElement('p', {}, content));
  // A screen reader announces each replacement.
  if (banner.textContent !== paragraphs.map(paragraph => paragraph.textContent).join('')) {
    replaceContent('warnings', ...paragraphs);
  }
  banner.hidden = warnings.length === 0;
}
