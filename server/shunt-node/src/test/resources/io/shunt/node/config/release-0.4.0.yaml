format: 1
tls: false
retention_s: 3600.0
repair_after_s: 300.0
decision_log_mib: 1024
reuse_cache_mib: 32.0
scorers:
- name: "risk"
  stand_in_cost_us: 0.0
join_cost_us: 0.0
policy: "adaptive"
members:
- id: "catalog-0"
  role: "catalog"
  rack: 0
  address: "127.0.0.1:31872"
- id: "intake-0"
  role: "intake"
  rack: 0
  address: "127.0.0.1:31873"
- id: "intake-1"
  role: "intake"
  rack: 1
  address: "127.0.0.1:31874"
- id: "intake-2"
  role: "intake"
  rack: 2
  address: "127.0.0.1:31875"
- id: "intake-3"
  role: "intake"
  rack: 3
  address: "127.0.0.1:31876"
- id: "rule-0"
  role: "rule"
  rack: 0
  address: "127.0.0.1:31877"
- id: "coordinator-0"
  role: "coordinator"
  rack: 0
  address: "127.0.0.1:31878"
  client_address: "127.0.0.1:31879"
  http_address: "127.0.0.1:31880"
replica_groups:
- id: 0
  stations:
  - "intake-0"
  - "intake-1"
  - "intake-2"
  - "intake-3"
  replicas:
  - "intake-0"
  - "intake-1"
  - "intake-2"
  - "intake-3"
  write_quorum: 3
  read_quorum: 2
local_tokens:
- name: "admin"
  sha256: "f4391f99f385b7712fe1b6c2e7a278f79c4a9b2c97040dc0a716bfdb9f1b3dfd"
  roles:
  - "controller"
  - "analyst"
  - "operator"
