format: 1
scorers:
- name: "risk"
  class_name: "a.B"
  class_path:
  - "0-0"
  settings:
    region: "north, weight=900"
