# A small production cluster. Replace the hosts, then run: shunt cluster init cluster.yaml
# docs/operations.md describes every field.
format: 1
tls: true
shared_names: [shunt.example]
retention_s: 3600
scorers:
  - {name: risk, stand_in_cost_us: 0}
  # - {name: risk, class_name: com.example.RiskScorer, class_path: [scorers/risk.jar], settings: {model: v7}}
members:
  # Nodes that share a machine state their cores. These mixed machines have four each.
  - {id: catalog-0, role: catalog, rack: 0, address: "mixed-0.example:7000", cores: 1}
  - {id: catalog-1, role: catalog, rack: 1, address: "mixed-1.example:7000", cores: 1}
  - {id: catalog-2, role: catalog, rack: 2, address: "mixed-2.example:7000", cores: 1}
  - {id: catalog-3, role: catalog, rack: 3, address: "mixed-3.example:7000", cores: 1}
  - {id: catalog-4, role: catalog, rack: 4, address: "mixed-4.example:7000", cores: 1}
  - {id: coordinator-0, role: coordinator, rack: 0, address: "mixed-0.example:7001", client_address: "mixed-0.example:7100", http_address: "mixed-0.example:7443", cores: 3}
  - {id: coordinator-1, role: coordinator, rack: 1, address: "mixed-1.example:7001", client_address: "mixed-1.example:7100", http_address: "mixed-1.example:7443", cores: 3}
  - {id: coordinator-2, role: coordinator, rack: 2, address: "mixed-2.example:7001", client_address: "mixed-2.example:7100", http_address: "mixed-2.example:7443", cores: 3}
  - {id: mixed-0, role: mixed, rack: 3, address: "mixed-3.example:7001", cores: 3}
  - {id: mixed-1, role: mixed, rack: 4, address: "mixed-4.example:7001", cores: 3}
  - {id: rule-0, role: rule, rack: 0, address: "rule-0.example:7000"}
  - {id: rule-1, role: rule, rack: 2, address: "rule-1.example:7000"}
  - {id: intake-0, role: intake, rack: 0, address: "intake-0.example:7000"}
  - {id: intake-1, role: intake, rack: 1, address: "intake-1.example:7000"}
  - {id: intake-2, role: intake, rack: 2, address: "intake-2.example:7000"}
  - {id: intake-3, role: intake, rack: 3, address: "intake-3.example:7000"}
