package io.shunt.workload.profile;

import java.util.Locale;

/** Why a task may have ended late. It counts under the first that applies. "Typical" is the median of its phase. */
enum DelayCause {
    /** An injected fault of its node overlapped it. */
    FAULT,
    /** It replaced another task, or belongs to a part that did. */
    REPLANNED,
    /** Its start accounts for over half of its delay behind the typical end. */
    LATE_START,
    /** Its CPU time accounts for over half of that delay, or it has over twice the typical number of rows. */
    MORE_WORK,
    /** The hypervisor took at least a fifth of its machine in that second. */
    STOLEN_TIME,
    /** Its machine was idle for under a tenth of that second. */
    BUSY_MACHINE,
    /** None of these. It waited for the network, a timer, a queue, its CPU limit or another node. */
    OTHER;

    String getLabel() {
        return name().toLowerCase(Locale.ROOT);
    }
}
