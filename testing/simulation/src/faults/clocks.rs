//! Wrong wall clocks.

use std::time::Duration;

use tokio::time::sleep;

use super::Incident;
use crate::world::Random;

const DAY: Duration = Duration::from_hours(24);

fn generate_offset_ms(random: &Random) -> i64 {
    let offset = random.choose_item(&[random.generate_delay(DAY), 8 * DAY, 3650 * DAY]);
    offset.as_millis() as i64 * random.choose_item(&[-1, 1])
}

/// Always hits the node that coordinates the first set, so that all other clocks stay correct.
pub async fn set_one_wrong_clock(&Incident { world, .. }: &Incident<'_>) {
    world.set_wrong_clock(world.sets[0].get_node(0), generate_offset_ms(&world.random));
}

pub async fn shift_node_clock(&Incident { world, node, .. }: &Incident<'_>) {
    world.set_wrong_clock(node, generate_offset_ms(&world.random));
}

/// The time source of all nodes is wrong for the duration.
pub async fn shift_all_clocks(&Incident { world, duration, .. }: &Incident<'_>) {
    let offset_ms = generate_offset_ms(&world.random);
    world.list_installed_nodes().iter().for_each(|&node| world.set_wrong_clock(node, offset_ms));
    sleep(duration).await;
    world.correct_clocks();
}
