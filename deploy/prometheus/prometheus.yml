# Scrapes a Butterfly cluster. Beside this file, put ca.pem and tokens/reader from the
# cluster's secrets, and run: butterfly cluster targets cluster.yaml > targets.yml
global:
  # A buffer can fill in a minute or two, so an alert has no time to lose.
  scrape_interval: 5s
  evaluation_interval: 5s

rule_files: [alerts.yml]

scrape_configs:
  - job_name: butterfly
    scheme: https
    tls_config: {ca_file: ca.pem}
    authorization: {credentials_file: reader}
    file_sd_configs:
      - files: [targets.yml]
