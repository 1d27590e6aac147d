// Sign-in, navigation and polling.

import {fetchJson, hasToken, reportErrors, showSignOutReason, signIn, signOut} from './api.js';
import {renderCharts, renderSummary} from './charts.js';
import {formatTime, getElement} from './dom.js';
import {renderFleet} from './fleet.js';
import {renderQueries} from './queries.js';
import {loadRules} from './rules.js';

const POLL_INTERVAL_MILLIS = 1000;

function getViewName() {
  if (!hasToken()) {
    return 'sign-in';
  }
  return location.hash === '#rules' ? 'rules' : 'overview';
}

async function loadOverview() {
  const [status, traces] = await Promise.all([fetchJson('v1/status'), fetchJson('v1/traces')]);
  getElement('source').textContent = `${status.coordinator} · ${formatTime(status.collected_at_millis)}`;
  renderSummary(status);
  renderCharts(status);
  renderFleet(status);
  await renderQueries(traces.queries);
}

function showView() {
  const viewName = getViewName();
  for (const name of ['sign-in', 'overview', 'rules']) {
    getElement(name).hidden = name !== viewName;
  }
  getElement('navigation').hidden = getElement('sign-out').hidden = !hasToken();
  getElement('source').hidden = viewName !== 'overview';
  for (const link of getElement('navigation').children) {
    link.setAttribute('aria-current', link.hash === `#${viewName}`);
  }
  if (hasToken()) {
    reportErrors(viewName === 'rules' ? loadRules : loadOverview);
  }
}

async function pollOverview() {
  if (getViewName() === 'overview' && !document.hidden) {
    await reportErrors(loadOverview);
  }
  setTimeout(pollOverview, POLL_INTERVAL_MILLIS);
}

getElement('sign-in').addEventListener('submit', event => {
  event.preventDefault();
  signIn(getElement('token').value.trim());
  event.target.reset();
  showView();
});
getElement('sign-out').addEventListener('click', () => signOut());
addEventListener('hashchange', showView);
// The browser's Back button can restore a page that an earlier token filled.
addEventListener('pageshow', event => event.persisted && location.reload());
showSignOutReason();
showView();
setTimeout(pollOverview, POLL_INTERVAL_MILLIS);
