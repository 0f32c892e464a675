# Alerts for Prometheus. docs/monitoring.md says what to do about each, and prometheus.yml has the jobs' names.
groups:
  - name: quorate
    rules:
      # A back end scrapes only gateways, and misses no signer.
      - alert: QuorateSignerDown
        expr: up{job="quorate"} == 0 or (absent(quorate_ready) unless on () (up{job="quorate-gateway"} unless on () up{job="quorate"}))
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "A signer is dead, or out of reach"}
      - alert: QuoratePeerNotHeard
        expr: quorate_peer_connected == 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "Another operator's signer is not heard"}
      - alert: QuorateSignerNotReady
        expr: quorate_ready == 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "A signer is not serving"}
      - alert: QuoratePaymentsStalled
        expr: quorate_stalled{cause!~"no-ledger-here|unbacked|closed"} == 1
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "Payments can't go through"}
      - alert: QuorateTreasuryStalled
        expr: quorate_stalled_treasuries > 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "A treasury other than the first can't pay"}
      - alert: QuorateTreasuryPaused
        expr: quorate_paused_treasuries > 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "A treasury is paused"}
      - alert: QuoratePaymentUncredited
        expr: quorate_uncredited_satoshis > max_over_time(quorate_uncredited_satoshis[1d] offset 1h)
        labels: {severity: warning}
        annotations: {summary: "Someone has paid a closed wallet within the last hour"}
      - alert: QuorateBackupBehind
        expr: quorate_stalled{cause="unbacked"} == 1
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "A backup is not current"}
      - alert: QuorateNoFailureToSpare
        expr: sum without (peer) (quorate_peer_connected) <= quorate_quorum or sum without (peer) (quorate_peer_can_sign) <= quorate_threshold
        for: 5m
        labels: {severity: critical}
        annotations: {summary: "One more failure would stop the group"}
      # Two hours suit six confirmations on Bitcoin. Use five minutes for the simulated ledger.
      - alert: QuorateNothingConfirms
        expr: min_over_time(quorate_templates_in_flight[2h]) > 0 and quorate_templates_in_flight offset 2h > 0 and ignoring (status) increase(quorate_requests_total{status="confirmed"}[2h]) == 0
        labels: {severity: warning}
        annotations: {summary: "The ledger confirms nothing"}
      # This one fires though others confirm, and for a return, a move or a sweep too.
      - alert: QuorateTransactionStuck
        expr: time() - (quorate_oldest_unconfirmed_time_seconds > 0) > 4 * 3600
        labels: {severity: warning}
        annotations: {summary: "A transaction has been unconfirmed for four hours"}
      - alert: QuorateRequestsHeld
        expr: quorate_held_requests > 0 unless ignoring (cause) quorate_stalled{cause="closed"} == 1
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "Admitted requests are held, and not paid"}
      # A pause, a lack of holders and a stuck move have their own alerts, and a day's budget is meant to run out.
      - alert: QuorateMovesWait
        expr: quorate_moves_waiting{reason=~"era|fee_rate"} == 1
        for: 1d
        labels: {severity: warning}
        annotations: {summary: "No old coin has been moved for a day"}
      - alert: QuoratePeerNeglects
        expr: quorate_peer_neglects == 1
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "A member is up, and not doing its part"}
      - alert: QuorateDiskLow
        expr: quorate_disk_low == 1 or quorate_ledger_disk_low == 1 or quorate_backup_disk_low == 1
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "A disk is nearly full, or will be within a week"}
      - alert: QuorateDiskSlow
        expr: quorate_disk_slow == 1
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "A disk is slow, or hangs"}
      - alert: QuorateDiskDamaged
        expr: increase(quorate_repaired_segments_total[1d]) > 0 or quorate_damaged_segments > 0 or time() - (max_over_time(quorate_damage_found_time_seconds[1d]) > 0) < 86400
        labels: {severity: warning}
        annotations: {summary: "A disk is going bad"}
      - alert: QuorateWrongSignature
        expr: quorate_signing_alarm == 1
        labels: {severity: critical}
        annotations: {summary: "A signer made a wrong signature, and held it back"}
      - alert: QuoratePeerSignedTwice
        expr: quorate_peer_twins == 1
        labels: {severity: critical}
        annotations: {summary: "A member signed twice"}
      - alert: QuorateDepositFrozen
        expr: time() - (quorate_oldest_frozen_time_seconds > 0) > 15 * 60
        labels: {severity: warning}
        annotations: {summary: "A frozen deposit has waited for a quarter of an hour"}
      - alert: QuorateCertificateExpires
        expr: quorate_certificate_expiry_time_seconds - time() < 14 * 86400
        labels: {severity: warning}
        annotations: {summary: "A certificate expires within two weeks"}
      - alert: QuorateLedgerOutOfReach
        expr: quorate_ledger_connected == 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "The ledger is out of reach"}
      - alert: QuorateOldWalletStalled
        expr: quorate_wallet_stalled == 1
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "Too few signers with an old wallet's keys are at work"}
      - alert: QuorateWalletKeyMissing
        expr: quorate_wallet_key_missing == 1
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "A signer has not loaded one of its wallet keys"}
      - alert: QuorateGatewayDown
        expr: up{job="quorate-gateway"} == 0 or quorate_gateway_group_reached == 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "A gateway is dead, or can't reach its group"}
      - alert: QuorateWebhooksHeldUp
        expr: quorate_gateway_webhooks_held_up == 1 or quorate_gateway_unlisted_treasuries > 0 or quorate_gateway_webhook_cursor < quorate_gateway_group_cursor offset 5m
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "A back end isn't getting its webhooks"}
