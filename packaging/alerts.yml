# Prometheus alert rules. They expect one scrape job, named refract, for all nodes, with a scrape
# at least once a minute. A rate needs two samples, so none is taken over less than four minutes.
groups:
  - name: refract
    rules:
      - alert: RefractHandoffsFall
        # The fortnight's mean keeps it firing once the last day has had no handoff either.
        expr: (sum(rate(refract_relay_handoffs_total{outcome="won"}[4m])) < 0.1 * sum(rate(refract_relay_handoffs_total{outcome="won"}[1d])) or sum(rate(refract_relay_handoffs_total{outcome="won"}[4m])) < 0.01 * sum(rate(refract_relay_handoffs_total{outcome="won"}[14d]))) unless on () refract_stopped == 1
        for: 5m
        annotations:
          summary: "Handoffs are under a tenth of the last day's mean. If taps find as few tags, a censor blocks the decoys or routes have moved. If not, `refractctl status --serve` says why flows stay plain."
      - alert: RefractUsersFall
        expr: sum(refract_relay_tunnels) < 0.5 * avg_over_time(sum(refract_relay_tunnels)[1h:1m]) and avg_over_time(sum(refract_relay_tunnels)[1h:1m]) > 20
        for: 5m
        annotations:
          summary: "Relays have only {{ $value }} tunnels, under half of the last hour's mean."
      - alert: RefractDecoyIsAbandoned
        expr: 0.1 * sum by (decoy) (rate(refract_relay_decoy_followed_total[1d])) > sum by (decoy) (rate(refract_relay_decoy_followed_total[10m])) and sum by (decoy) (rate(refract_relay_decoy_followed_total[1d])) > 0.1 unless on () refract_stopped == 1
        for: 10m
        annotations:
          summary: "Users' flows to {{ $labels.decoy }} are under a tenth of the last day's mean. A censor may block it, or it has moved: run `refractctl decoy survey {{ $labels.decoy }}`."
      - alert: RefractDecoyLosesFlows
        expr: sum by (decoy) (rate(refract_relay_decoy_won_total[10m])) / (sum by (decoy) (rate(refract_relay_decoy_followed_total[10m])) > 0.1) < 0.5
        for: 10m
        annotations:
          summary: "Only {{ $value | humanizePercentage }} of users' flows to {{ $labels.decoy }} are taken over. It may be too near, or its way back untapped."
      - alert: RefractStopped
        expr: count(refract_stopped == 1) > 0
        for: 10m
        annotations:
          summary: "Handoffs are stopped on {{ $value }} nodes. `refractctl start` ends that."
      - alert: RefractNodesDiffer
        expr: count(count by (fleet) (refract_settings_info)) > 1 or count(count by (state) (refract_settings_info{state!=""})) > 1
        for: 5m
        annotations:
          summary: "Some node has missed a change. `refractctl status` names it, and `refractctl apply` updates it."
      - alert: RefractVersionsDiffer
        # Nodes from before 0.6.0 do not say theirs.
        expr: count(count by (version) (refract_build_info or (refract_ready unless on (instance) refract_build_info))) > 1
        for: 6h
        annotations:
          summary: "An upgrade has missed some node. `refractctl status` names it."
      - alert: RefractNodeDown
        expr: up{job="refract"} == 0
        for: 1m
        annotations:
          summary: "{{ $labels.instance }} does not answer. A tap then starts no handoff, and its link forwards only if its machine is up."
      - alert: RefractNodeNotReady
        expr: refract_ready == 0
        for: 5m
        annotations:
          summary: "{{ $labels.instance }} is not ready; its /health says why."
      - alert: RefractTapHearsNoRelay
        expr: refract_tap_relays_up == 0
        for: 1m
        annotations:
          summary: "{{ $labels.instance }} hears no relay. Check its backplane."
      - alert: RefractTapSilent
        expr: refract_relay_tap_silent == 1 unless on (tap) refract_warden_stands_in == 1
        for: 30s
        annotations:
          summary: "{{ $labels.instance }} does not hear {{ $labels.tap }} in time, and leaves its route group plain. If that tap is gone for good, route traffic off its link and run `refractctl tap remove {{ $labels.tap }}`."
      - alert: RefractLinkHeldClosed
        expr: max by (tap) (refract_warden_link{state=~"closed|returning"}) == 1
        for: 5m
        annotations:
          summary: "A warden keeps the link of {{ $labels.tap }} closed, so the carrier has one link fewer. Mend that tap, or resume it."
      - alert: RefractLinkTakenBack
        expr: max by (tap) (refract_warden_link{state="taken_back"} == 1 or increase(refract_warden_take_backs_total[15m]) > 0)
        annotations:
          summary: "The carrier has taken the link of {{ $labels.tap }} back, and decoys may be heard on it. Give that tap its backplane, or route traffic off it."
      - alert: RefractBackplaneTooNarrow
        expr: refract_relay_tap_narrow == 1
        for: 1m
        annotations:
          summary: "Long datagrams are lost between {{ $labels.instance }} and {{ $labels.tap }}, so new users go to other relays. The backplane needs an MTU of 2000 both ways."
      - alert: RefractFleetFilesDiffer
        expr: rate(refract_relay_handoffs_total{reason="fleet_differs"}[4m]) > 0
        for: 5m
        annotations:
          summary: "{{ $labels.instance }} and a tap list different taps or clients, so flows stay plain. Run `refractctl apply`."
      - alert: RefractFlowsMissTheTaps
        expr: sum(rate(refract_relay_handoffs_total{reason="no_gate"}[30m])) / sum(rate(refract_relay_handoffs_total{outcome!="succeeded"}[30m])) > 0.02
        for: 30m
        annotations:
          summary: "{{ $value | humanizePercentage }} of tagged flows have no working tap on their way back. If a link is a bundle (LAG or ECMP), tap every member."
      - alert: RefractTapShedsHellos
        expr: sum by (instance) (rate(refract_tap_shed_total{reason=~"ring_full|queue_full|too_old"}[5m])) > 0.01 * sum by (instance) (rate(refract_tap_hellos_total[5m]))
        for: 5m
        annotations:
          summary: "{{ $labels.instance }} leaves over 1% of hellos unchecked. Give it more checkers."
      - alert: RefractTapIsFull
        expr: rate(refract_tap_shed_total{reason="table_full"}[5m]) > 0
        for: 5m
        annotations:
          summary: "{{ $labels.instance }} has no room for more flows. Raise its max_flows."
      - alert: RefractTapLosesFrames
        expr: rate(refract_tap_link_drops_total[5m]) > 0
        for: 10m
        annotations:
          summary: "{{ $labels.instance }} loses frames of its link. Check its ports' MTU, counters and cabling."
      - alert: RefractTapSharesProcessors
        expr: count by (instance) (rate(refract_tap_processor_packets_total{from="relays"}[5m]) > 10000 and ignoring (from) rate(refract_tap_processor_packets_total{from="link"}[5m]) > 1000)
        for: 10m
        annotations:
          summary: "On {{ $labels.instance }} the link's frames wait behind relays' packets. Give the backplane's queues processors of their own."
      - alert: RefractRelayNearCapacity
        expr: refract_relay_load > 0.8
        for: 10m
        annotations:
          summary: "{{ $labels.instance }} is over 80% full. It rations its users first, and then refuses flows."
      - alert: RefractClaimsLose
        expr: sum by (instance) (rate(refract_relay_handoffs_total{outcome="lost"}[10m])) > 0.05 * sum by (instance) (rate(refract_relay_handoffs_total[10m]))
        for: 10m
        annotations:
          summary: "Over 5% of {{ $labels.instance }}'s claims lose. A decoy is too near, or the backplane slow."
      - alert: RefractClaimsSlow
        expr: histogram_quantile(0.99, rate(refract_relay_claim_seconds_bucket[10m])) > 0.004
        for: 10m
        annotations:
          summary: "{{ $labels.instance }} takes over 4 ms for one claim in a hundred."
      - alert: RefractProfilesOld
        expr: time() - min by (instance) (refract_relay_decoy_learned_seconds) > 45 * 86400
        annotations:
          summary: "{{ $labels.instance }} plays a profile that is over 45 days old. Do surveys still run?"
