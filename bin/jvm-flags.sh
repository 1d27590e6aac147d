# shellcheck shell=bash disable=SC2034
# Sourced by bin/shunt and bin/peer-bench.

common_flags=(--enable-native-access=ALL-UNNAMED --sun-misc-unsafe-memory-access=allow
  -XX:+UseCompactObjectHeaders -XX:-UsePerfData)

# The load generator must not pause: for a collection, for page faults in a growing heap, or to discard compiled code.
load_generator_flags=(-XX:+UseZGC -Xms1g -Xmx16g -XX:+AlwaysPreTouch -XX:ZCollectionIntervalMinor=2
  -XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0 -XX:-ProfileExceptionHandlers)
