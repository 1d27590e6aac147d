package io.shunt.api;

import java.util.List;
import java.util.Map;

/**
 * One version of the scorers, and the running workers that have loaded it.
 *
 * @param onDemandNames those of {@code names} that run only for the rows that need them
 * @param published whether the workers keep it until it is removed
 * @param kept whether every worker obtains it, and a sweep can name it: it is active, published, or was active last
 * @param hasBeenActive known only for a kept version
 * @param configuredWorkerIds the workers whose cluster file has it
 * @param errorByWorkerId why some of {@code lackingWorkerIds} have failed to obtain or load it
 */
public record ScorerVersionStatus(
        String digest,
        List<String> names,
        List<String> onDemandNames,
        boolean active,
        boolean published,
        boolean kept,
        boolean hasBeenActive,
        List<String> holdingWorkerIds,
        List<String> lackingWorkerIds,
        List<String> configuredWorkerIds,
        Map<String, String> errorByWorkerId) {}
