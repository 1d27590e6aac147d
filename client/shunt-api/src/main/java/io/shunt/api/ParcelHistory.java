package io.shunt.api;

import java.util.List;

/**
 * Every retained scan of one parcel, and every retained decision on it, outside {@code gaps}.
 *
 * @param scans in order of {@code scanned_at}
 * @param decisions oldest first
 * @param gaps what could not be searched or may be lost
 */
public record ParcelHistory(List<Scan> scans, List<Decision> decisions, List<DecisionHistory.Gap> gaps) {}
