# Scrapes one operator's signer, and a back end's gateway. See docs/monitoring.md.
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files: [alerts.yml]

scrape_configs:
  - job_name: quorate
    scheme: https
    tls_config:
      ca_file: signer.pem # from: quorate config certificate signer.toml
      server_name: localhost # the name in that certificate, whichever host is dialled
    authorization:
      credentials_file: admin.token
    static_configs:
      - targets: ["signer.example.org:7112"]

  - job_name: quorate-gateway
    static_configs:
      - targets: ["shop.example.org:7801"]
