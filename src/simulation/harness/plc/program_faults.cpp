#include "simulation/harness/plc/program_faults.h"

#include <cmath>

#include "simulation/harness/fault_schedule.h"

namespace stormmesh {

void ProgramFaults::apply_faults(Sample& sample) {
  drops_commands_ = is_restarting_ = false;
  for (const Fault* fault : faults_) {
    const int64_t elapsed_ms = sample.time_ms - convert_to_ms(fault->start_s);
    const int64_t period_count = elapsed_ms / kSamplePeriod.count();
    const bool is_active = elapsed_ms >= 0 && elapsed_ms < convert_to_ms(fault->duration_s);
    drops_commands_ |= fault->kind == FaultKind::kPlcLostCommands && is_active;
    if (fault->kind == FaultKind::kPlcInvalidLevel && is_active &&
        period_count % std::llround(fault->value) == 0) {
      sample.depth_m = NAN;
    } else if (fault->kind == FaultKind::kPlcRestart && elapsed_ms >= 0 && period_count == 0) {
      is_restarting_ = true;
    }
  }
}

}  // namespace stormmesh
