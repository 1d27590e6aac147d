package io.shunt.api;

import java.time.Duration;
import java.util.List;

/** What a token of any role may read about a cluster. */
public record ClusterInfo(List<String> stations, List<String> scorerNames, Duration retention) {}
