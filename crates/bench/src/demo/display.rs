//! The demo's output: lines of narration, and on a terminal a live view below them.

use std::cell::Cell;
use std::convert::Infallible;
use std::io::Write;
use std::time::Duration;

use barrow_testkit::Cluster;
use barrow_types::SET_SIZE;
use console::{Style, style};
use indicatif::{MultiProgress, ProgressBar, ProgressStyle};

use crate::report::draw_level;

const REFRESH_INTERVAL: Duration = Duration::from_millis(150);
const VIEWER_PAUSE: Duration = Duration::from_millis(500);
/// Height in lines of the column that shows how full a disk is.
const COLUMN_HEIGHT: usize = 3;

#[derive(Clone, Copy, Default)]
pub(super) enum Condition {
    #[default]
    Healthy,
    Slow,
    Down,
}

impl Condition {
    fn get_appearance(self) -> (&'static str, Style) {
        match self {
            Self::Healthy => ("ok", Style::new().green()),
            Self::Slow => ("slow", Style::new().yellow()),
            Self::Down => ("down", Style::new().red()),
        }
    }
}

pub(super) struct Screen {
    live_view: MultiProgress,
    step_count: Cell<u32>,
    conditions: [Cell<Condition>; SET_SIZE],
    /// What a disk stores when it holds every master.
    full_disk_bytes: u64,
}

impl Screen {
    pub fn new(full_disk_bytes: u64) -> Self {
        Self {
            live_view: MultiProgress::new(),
            step_count: Cell::new(0),
            conditions: Default::default(),
            full_disk_bytes,
        }
    }

    pub fn print_step(&self, title: &str) {
        self.step_count.update(|count| count + 1);
        let number = style(format!("{}.", self.step_count.get())).cyan().bold();
        self.print_line(&format!("\n{number} {}", style(title).bold()));
    }

    pub fn print_note(&self, text: &str) {
        self.print_line(&format!("   {}", style(text).dim()));
    }

    pub fn print_fault(&self, text: &str) {
        self.print_line(&format!("   {} {text}", style("!").yellow().bold()));
    }

    pub fn print_success(&self, text: &str) {
        self.print_line(&format!("   {} {text}", style("✓").green().bold()));
    }

    pub fn print_summary(&self, text: &str) {
        self.print_line(&format!("\n{}", style(text).green().bold()));
        let command = style("barrow cluster up --dir DIR").cyan();
        self.print_line(&format!("The cluster is removed. To run one of your own: {command}"));
    }

    fn print_line(&self, line: &str) {
        // A closed pipe must not end the process before it has removed the cluster.
        let _ = self.live_view.suspend(|| writeln!(std::io::stdout(), "{line}"));
    }

    pub fn add_transfer_bar(&self, key: &'static str, size: u64) -> ProgressBar {
        self.add_bar(key, size, "{bar:24.cyan/black.bright} {decimal_bytes:>10} {msg:.dim}", "━╸─")
    }

    pub fn add_holder_bar(&self, key: &'static str) -> ProgressBar {
        self.add_bar(key, SET_SIZE as u64, "{bar:12.green/yellow} on {pos} of {len} disks", "●○")
    }

    fn add_bar(
        &self,
        key: &'static str,
        length: u64,
        template: &str,
        symbols: &str,
    ) -> ProgressBar {
        let style = build_style(&format!("   {{prefix:30}}{template}")).progress_chars(symbols);
        let bar = self.live_view.add(ProgressBar::new(length).with_style(style).with_prefix(key));
        bar.tick();
        bar
    }

    pub fn remove_bars(&self, bars: &[ProgressBar]) {
        bars.iter().for_each(ProgressBar::finish_and_clear);
    }

    pub fn set_condition(&self, node_index: usize, condition: Condition) {
        self.conditions[node_index].set(condition);
    }

    /// Leaves the live view unchanged long enough to be seen, if it is shown.
    pub async fn pause_for_viewer(&self) {
        if !self.live_view.is_hidden() {
            tokio::time::sleep(VIEWER_PAUSE).await;
        }
    }

    /// Shows the bytes on each disk as a column, until the future is dropped.
    pub async fn watch_disks(&self, cluster: &Cluster) -> Infallible {
        let panel = ProgressBar::no_length().with_style(build_style("\n{msg}\n "));
        let panel = self.live_view.insert(0, panel);
        loop {
            let fractions: [f64; SET_SIZE] = std::array::from_fn(|index| {
                let files = cluster.nodes[index].disks[0].list_files();
                files.iter().map(|(_, size)| size).sum::<u64>() as f64 / self.full_disk_bytes as f64
            });
            panel.set_message(self.draw_disks(fractions));
            tokio::time::sleep(REFRESH_INTERVAL).await;
        }
    }

    fn draw_disks(&self, fractions: [f64; SET_SIZE]) -> String {
        let get_appearance = |index: usize| self.conditions[index].get().get_appearance();
        let draw_row = |label: &str, draw_cell: &dyn Fn(usize) -> String| {
            let cells: String = (0..SET_SIZE)
                .map(|index| format!("{:^5}", get_appearance(index).1.apply_to(draw_cell(index))))
                .collect();
            format!("   {:<8}{cells}", style(label).dim())
        };
        let draw_column_row = |row: usize| {
            draw_row(if row == 0 { "stored" } else { "" }, &|index| {
                let level = fractions[index] * COLUMN_HEIGHT as f64 - row as f64;
                if level > 0.0 { draw_level(level).to_string().repeat(4) } else { String::new() }
            })
        };
        let mut rows: Vec<String> = (0..COLUMN_HEIGHT).rev().map(draw_column_row).collect();
        rows.push(draw_row("node", &|index| index.to_string()));
        rows.push(draw_row("", &|index| get_appearance(index).0.to_owned()));
        rows.join("\n")
    }
}

fn build_style(template: &str) -> ProgressStyle {
    ProgressStyle::with_template(template).expect("the template is valid")
}
