// Sign-in, navigation and polling.

import {fetchJson, hasToken, reportErrors, setToken} from './api.js';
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
  setToken(getElement('token').value.trim());
  event.target.reset();
});
getElement('sign-out').addEventListener('click', () => {
  setToken(null);
  // A reload discards the data that the token gave access to.
  location.reload();
});
addEventListener('hashchange', showView);
addEventListener('tokenchange', showView);
showView();
setTimeout(pollOverview, POLL_INTERVAL_MILLIS);
