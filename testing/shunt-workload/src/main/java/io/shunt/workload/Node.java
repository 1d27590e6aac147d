package io.shunt.workload;

/**
 * One process of the cluster.
 *
 * @param index its position among the processes of its role
 */
public record Node(String id, Role role, int index, int rack) {}
