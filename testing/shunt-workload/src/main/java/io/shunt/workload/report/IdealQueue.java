package io.shunt.workload.report;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;

/**
 * One preemptive server that runs the earliest deadline first. Whenever its jobs cannot all finish, it drops the largest
 * that stands in the way. Its clock counts the CPU time that it has had, so its speed is constant.
 */
final class IdealQueue<T> {
    private static final class Job<T> {
        final T owner;
        final double deadline;
        final long sequence;
        double remainingCost;

        Job(T owner, double deadline, long sequence, double cost) {
            this.owner = owner;
            this.deadline = deadline;
            this.sequence = sequence;
            remainingCost = cost;
        }
    }

    private final NavigableSet<Job<T>> jobs = new TreeSet<>(
            Comparator.<Job<T>>comparingDouble(job -> job.deadline).thenComparingLong(job -> job.sequence));
    private final List<T> dropped = new ArrayList<>();
    private double now;
    private long nextSequence;

    /** No job has less slack than this, which saves most passes over the jobs. */
    private double minSlack;

    /** Adds a job. The calls must be in order of {@code arrival}. */
    void add(T owner, double arrival, double deadline, double cost) {
        runUntil(arrival);
        jobs.add(new Job<>(owner, deadline, nextSequence++, cost));
        minSlack = Math.min(minSlack, deadline - now) - cost;
        while (minSlack < 0) {
            dropJobIfInfeasible();
        }
    }

    List<T> getDropped() {
        return dropped;
    }

    private void runUntil(double time) {
        double budget = time - now;
        now = time;
        while (!jobs.isEmpty() && jobs.first().remainingCost <= budget) {
            budget -= jobs.removeFirst().remainingCost;
        }
        if (!jobs.isEmpty()) {
            jobs.first().remainingCost -= budget;
        }
    }

    private void dropJobIfInfeasible() {
        minSlack = Double.POSITIVE_INFINITY;
        double finish = now;
        Job<T> largest = null;
        for (Job<T> job : jobs) {
            largest = largest == null || job.remainingCost > largest.remainingCost ? job : largest;
            finish += job.remainingCost;
            minSlack = Math.min(minSlack, job.deadline - finish);
            if (minSlack < 0) {
                jobs.remove(largest);
                dropped.add(largest.owner);
                return;
            }
        }
    }
}
