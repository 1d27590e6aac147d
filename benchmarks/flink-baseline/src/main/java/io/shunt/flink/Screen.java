package io.shunt.flink;

import io.shunt.protocol.wire.Request;
import io.shunt.protocol.wire.Response;

/**
 * One attempt of a screen: the job's record.
 *
 * @param deadlineMillis a wall time, which all processes of the one host share
 * @param message an encoded {@link Request} before the join, and its {@link Response} after it
 * @param scores one for each scan, or none before scoring and after a failure of it
 */
@SuppressWarnings("ArrayRecordComponent") // Flink serializes arrays natively.
public record Screen(long clientId, long deadlineMillis, byte[] message, int[] scores) {}
