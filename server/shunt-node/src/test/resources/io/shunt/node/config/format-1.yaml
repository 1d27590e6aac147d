format: 1
tls: false
retention_s: 3600.0
decision_log_mib: 1024
scorers:
- name: "risk"
  stand_in_cost_us: 0.0
join_cost_us: 0.0
policy: "adaptive"
members:
- id: "catalog-0"
  role: "catalog"
  rack: 0
  address: "127.0.0.1:18000"
- id: "catalog-1"
  role: "catalog"
  rack: 1
  address: "127.0.0.1:18001"
- id: "catalog-2"
  role: "catalog"
  rack: 2
  address: "127.0.0.1:18002"
- id: "intake-0"
  role: "intake"
  rack: 0
  address: "127.0.0.1:18003"
- id: "intake-1"
  role: "intake"
  rack: 1
  address: "127.0.0.1:18004"
- id: "intake-2"
  role: "intake"
  rack: 2
  address: "127.0.0.1:18005"
- id: "intake-3"
  role: "intake"
  rack: 3
  address: "127.0.0.1:18006"
- id: "rule-0"
  role: "rule"
  rack: 0
  address: "127.0.0.1:18007"
- id: "rule-1"
  role: "rule"
  rack: 1
  address: "127.0.0.1:18008"
- id: "rule-2"
  role: "rule"
  rack: 2
  address: "127.0.0.1:18009"
- id: "mixed-0"
  role: "mixed"
  rack: 0
  address: "127.0.0.1:18010"
- id: "coordinator-0"
  role: "coordinator"
  rack: 0
  address: "127.0.0.1:18011"
  client_address: "127.0.0.1:18012"
  http_address: "127.0.0.1:18013"
- id: "coordinator-1"
  role: "coordinator"
  rack: 1
  address: "127.0.0.1:18014"
  client_address: "127.0.0.1:18015"
  http_address: "127.0.0.1:18016"
- id: "coordinator-2"
  role: "coordinator"
  rack: 2
  address: "127.0.0.1:18017"
  client_address: "127.0.0.1:18018"
  http_address: "127.0.0.1:18019"
- id: "intake-4"
  role: "intake"
  rack: 0
  address: "127.0.0.1:17376"
- id: "intake-5"
  role: "intake"
  rack: 1
  address: "127.0.0.1:22328"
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
tokens:
- name: "admin"
  sha256: "a5896559fc09c0d0c9fb14fa605d4158c2fa1f4cf90457c837001a968c98f5e1"
  roles:
  - "controller"
  - "analyst"
  - "operator"
