package io.shunt.planner;

/** The class of a worker. Every class can score. */
public enum MachineClass {
    /** Stores and reads scans. */
    INTAKE,
    /** Holds rule versions and joins. */
    RULE,
    /** Joins like a rule worker, on a machine that it shares with a coordinator. */
    MIXED
}
