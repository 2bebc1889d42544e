# Members and producers during an outage

Traces of the reference network without a region, and of the simulator after a power loss, showed committees that were too long or too short, and slow machines with duties.
The commits that follow "Keep a member silent although it signs as an aggregator" remove those causes.
