package io.shunt.worker.scoring;

import com.google.protobuf.ByteString;

/**
 * The child processes that run one scorer. All rows share one, except those that may harm it, which run one
 * at a time in the isolated process. A standby process takes over when the shared one fails. No method blocks.
 */
public interface ScorerSandbox {
    /** An encoded scan with which a process can be tested before any row was scored. */
    ByteString MADE_UP_PAYLOAD = ScorerProfile.INITIAL_CONTROL_PAYLOAD;

    BatchRunner getIsolatedRunner();

    /**
     * Sends later calls to the standby process, as soon as one is ready. The current one is killed when only throttled calls
     * remain in it, or at the next replacement.
     */
    void replaceSharedProcess();

    /**
     * Sends the calls of later runs to the standby process, and returns false if none is ready. The current process becomes
     * the standby if its calls return soon, and is otherwise killed like a replaced one.
     */
    boolean failOver();

    /** Returns whether no standby process is ready, and one is expected. */
    boolean isStandbyPending();

    /** Returns whether the isolated process is ready, and starts it otherwise. */
    boolean prepareIsolatedProcess();

    /**
     * Makes the standby the isolated process if there is none, so that its first row waits for no start, and starts another standby.
     * Returns false if none is ready, or if this has happened within a minute.
     */
    boolean tryIsolateStandby();

    void killIsolatedProcess();
}
