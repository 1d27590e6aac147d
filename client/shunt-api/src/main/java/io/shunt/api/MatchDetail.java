package io.shunt.api;

/**
 * A condition by which a rule matched a scan.
 *
 * @param field the scan's field as in JSON, such as {@code shipper}, or {@code scores}
 * @param item the list item as the rule has it. A condition without such an item is written out, as in {@code min_weight_g=500}
 */
public record MatchDetail(String ruleId, String field, String item) {}
