//! Crashes, power losses and pauses.

use tokio::time::sleep;

use super::Incident;
use crate::world::World;

pub async fn crash_node(incident: &Incident<'_>) {
    incident.stop_nodes(&[incident.node], World::kill_node).await;
}

pub async fn cut_node_power(incident: &Incident<'_>) {
    incident.stop_nodes(&[incident.node], World::cut_power).await;
}

pub async fn cut_cluster_power(incident: &Incident<'_>) {
    incident.stop_nodes(incident.world.list_installed_nodes(), World::cut_power).await;
}

/// Power fails between two file operations of one job.
pub async fn cut_power_in_job(incident: &Incident<'_>) {
    let (drive, node) = (incident.get_drive(), incident.get_drive_node());
    drive.change_faults(|faults| faults.crash_rate = 0.05);
    sleep(incident.duration).await;
    drive.change_faults(|faults| faults.crash_rate = 0.0);
    incident.stop_nodes(&[node], World::cut_power).await;
}

pub async fn pause_node(incident: &Incident<'_>) {
    let process = incident.world.get_endpoint(incident.node).process;
    process.pause();
    sleep(incident.duration).await;
    process.resume();
}
