#pragma once

namespace widecore::simulation {

class FaultInjector;
class TestCluster;
struct Settings;

// Makes the replicas of one partition differ, and keeps them so while clients read it. It postpones
// catch-up, which otherwise hides a wrong tracked read within milliseconds, and alternates bursts
// with lost messages, restarts and slow replicas. All of its faults have ended when it returns.
void diverge_replicas(FaultInjector& faults, TestCluster& cluster, const Settings& settings);

}  // namespace widecore::simulation
