(* The reference PLC program for control block version 2 of docs/plc.md, in IEC 61131-3 Structured Text.

   It follows plc_program.py rule by rule, in the language's second edition. Compiled once with matiec, it passed
   the PLC test on a PC and gave the Python program's registers in 100,000 random steps; the test suite does not repeat that.
   NO PHYSICAL PLC HAS RUN IT: adapt it to yours, and prove the result with `stormmesh-controller --test-plc`.

   It has two gates or pumps; set ACTUATOR_COUNT and the bounds of the arrays for yours. Map `Registers` to the holding
   registers from `control_block` on, with `word_order = "low_first"`. The Modbus server must not write between the
   statements of one scan, and must copy each request whole. Declare the instance of Site in RETAIN-capable memory. *)

TYPE
  LockoutSlots : ARRAY[0..3] OF UDINT;

  (* The values of one actuator that outlast a power cut. *)
  RetainedActuator : STRUCT
    KeyEpoch : UDINT;
    KeySequence : UDINT;
    WasRunning : BOOL;
    RunStateAge : UDINT := 2147483647;
    StartAges : ARRAY[0..63] OF UDINT;  (* The oldest first. *)
    StartCount : INT;
    OrderVersion : UDINT;
    Slots : LockoutSlots;
    LastOrderId : UDINT;
    EndedOrderId : UDINT;
    OverrideId : UDINT;
    OverrideState : UINT;
    IsLatchedLocally : BOOL;
    LocalLatchCount : UINT;
    LocalLatchAge : UDINT := 2147483647;
  END_STRUCT;

  (* The others. Wire the first three to the drive. *)
  VolatileActuator : STRUCT
    IsLockedOut : BOOL;  (* Inhibit the drive. *)
    IsDriven : BOOL;     (* Otherwise follow Target. If neither is set, your own logic decides. *)
    Target : REAL;
    ChangeAge : UDINT;
    CutOutAge : UDINT;
    OverrideRemaining : UDINT;
    OverrideSetting : REAL;
  END_STRUCT;

  ControlBlock : ARRAY[0..135] OF WORD;  (* 16 + 60 * ACTUATOR_COUNT registers. *)
END_TYPE

FUNCTION ReadUdint : UDINT
  VAR_INPUT Offset : INT; END_VAR
  VAR_IN_OUT Registers : ControlBlock; END_VAR
  ReadUdint := DWORD_TO_UDINT(SHL(WORD_TO_DWORD(Registers[Offset + 1]), 16) OR WORD_TO_DWORD(Registers[Offset]));
END_FUNCTION

(* Returns the offset after the value. *)
FUNCTION WriteUdint : INT
  VAR_INPUT Offset : INT; Value : UDINT; END_VAR
  VAR_IN_OUT Registers : ControlBlock; END_VAR
  Registers[Offset] := DWORD_TO_WORD(UDINT_TO_DWORD(Value) AND 16#FFFF);
  Registers[Offset + 1] := DWORD_TO_WORD(SHR(UDINT_TO_DWORD(Value), 16));
  WriteUdint := Offset + 2;
END_FUNCTION

(* The bits of an IEEE 754 float from 0 to 1, by arithmetic: DWORD_TO_REAL transfers the bits on some systems and
   converts the number on others. *)
FUNCTION DecodeSetting : REAL
  VAR_INPUT Bits : UDINT; END_VAR
  VAR Exponent : UDINT; END_VAR
  IF Bits < 16#00800000 OR Bits >= 16#80000000 THEN
    DecodeSetting := 0.0;
  ELSIF Bits >= 16#3F800000 THEN
    DecodeSetting := 1.0;
  ELSE
    DecodeSetting := UDINT_TO_REAL(Bits MOD 16#800000 + 16#800000) / 8388608.0;
    FOR Exponent := Bits / 16#800000 TO 126 DO
      DecodeSetting := DecodeSetting / 2.0;
    END_FOR;
  END_IF;
END_FUNCTION

FUNCTION EncodeSetting : UDINT
  VAR_INPUT Setting : REAL; END_VAR
  VAR
    Fraction : REAL;
    Exponent : UDINT := 127;
  END_VAR
  Fraction := MIN(Setting, 1.0);
  WHILE Fraction < 1.0 AND Exponent > 0 DO
    Fraction := Fraction * 2.0;
    Exponent := Exponent - 1;
  END_WHILE;
  EncodeSetting := 0;
  IF Exponent > 0 THEN
    EncodeSetting := Exponent * 16#800000 + REAL_TO_UDINT((Fraction - 1.0) * 8388608.0);
  END_IF;
END_FUNCTION

(* Later - Earlier, modulo 2^32. From 2^31 on, Later is the earlier time. *)
FUNCTION SubtractClocks : UDINT
  VAR_INPUT Later, Earlier : UDINT; END_VAR
  IF Later >= Earlier THEN
    SubtractClocks := Later - Earlier;
  ELSE
    SubtractClocks := 4294967295 - (Earlier - Later) + 1;
  END_IF;
END_FUNCTION

FUNCTION AdvanceAge : UDINT
  VAR_INPUT Age, Elapsed : UDINT; END_VAR
  AdvanceAge := MIN(Age + Elapsed, 2147483647);
END_FUNCTION

(* One scan. Returns whether it applied a command. *)
FUNCTION RunActuator : BOOL
  VAR_INPUT
    StatusOffset, CommandOffset : INT;
    IsPump, HasCutOut, HasFloat : BOOL;
    Clock, Elapsed : UDINT;
    IsFirstScan, HasWatchdogExpired : BOOL;
    Position : REAL;  (* A pump's is 0 exactly while it is stopped. *)
    IsLatchSwitchOn, IsCutOutActive, IsFloatActive : BOOL;
  END_VAR
  VAR_IN_OUT
    Kept : RetainedActuator;
    Drive : VolatileActuator;
    Registers : ControlBlock;
  END_VAR
  VAR
    Kind : UINT;
    Setting : REAL;
    SampleAge, KeyEpoch, KeySequence, OrderId, Operand, EndedId : UDINT;
    Slots : LockoutSlots;
    Index, SlotIndex, Offset : INT;
    IsValid, MustFreeze, IsRunning : BOOL;
    Flags : WORD;
  END_VAR
  VAR CONSTANT
    MAX_AGE : UDINT := 2147483647;
    KIND_SET : UINT := 0; KIND_LOCK_OUT : UINT := 1; KIND_RELEASE : UINT := 2;
    KIND_OVERRIDE : UINT := 3; KIND_RETURN : UINT := 4;
    ENDED_BY_ORDER : UINT := 0; RUNNING : UINT := 1; EXPIRED : UINT := 2;
    ENDED_BY_LOCAL_LATCH : UINT := 3; ENDED_BY_RESTART : UINT := 4;
  END_VAR

  (* Rule 5: program start. *)
  MustFreeze := IsFirstScan;
  IF IsFirstScan THEN
    Drive.IsDriven := FALSE;
    Drive.ChangeAge := MAX_AGE;
    Drive.CutOutAge := 0;
    IF Kept.OverrideState = RUNNING THEN Kept.OverrideState := ENDED_BY_RESTART; END_IF;
    Offset := WriteUdint(CommandOffset + 20, 0, Registers);
    Offset := WriteUdint(Offset, 0, Registers);
  END_IF;
  Drive.ChangeAge := AdvanceAge(Drive.ChangeAge, Elapsed);

  (* A pump's starts in the last hour, whoever caused them. *)
  Kept.RunStateAge := AdvanceAge(Kept.RunStateAge, Elapsed);
  FOR Index := 0 TO Kept.StartCount - 1 DO
    Kept.StartAges[Index] := Kept.StartAges[Index] + Elapsed;
  END_FOR;
  IsRunning := IsPump AND Position >= 0.05; (* Above the offset of a stopped pump's speed feedback. *)
  WHILE Kept.StartCount > 0 AND (Kept.StartAges[0] >= 3600000 OR Kept.StartCount = 64) DO
    Kept.StartCount := Kept.StartCount - 1;
    FOR Index := 0 TO Kept.StartCount - 1 DO
      Kept.StartAges[Index] := Kept.StartAges[Index + 1];
    END_FOR;
  END_WHILE;
  IF IsRunning <> Kept.WasRunning THEN
    Kept.WasRunning := IsRunning;
    Kept.RunStateAge := 0;
    IF IsRunning THEN
      Kept.StartAges[Kept.StartCount] := 0;
      Kept.StartCount := Kept.StartCount + 1;
    END_IF;
  END_IF;

  (* Rule 4: the local latch. *)
  Kept.LocalLatchAge := AdvanceAge(Kept.LocalLatchAge, Elapsed);
  IF IsLatchSwitchOn <> Kept.IsLatchedLocally THEN
    Kept.IsLatchedLocally := IsLatchSwitchOn;
    IF IsLatchSwitchOn THEN Kept.LocalLatchCount := Kept.LocalLatchCount MOD 65535 + 1; END_IF;
    Kept.LocalLatchAge := 0;
    Kept.OrderVersion := Kept.OrderVersion + 1;
    IF Kept.OverrideState = RUNNING THEN Kept.OverrideState := ENDED_BY_LOCAL_LATCH; END_IF;
    Drive.ChangeAge := 0;
    MustFreeze := TRUE;
  END_IF;
  Drive.IsLockedOut := Kept.IsLatchedLocally OR Kept.Slots[0] <> 0 OR Kept.Slots[1] <> 0 OR Kept.Slots[2] <> 0 OR
                 Kept.Slots[3] <> 0;

  (* The override's countdown. *)
  Drive.OverrideRemaining := Drive.OverrideRemaining - MIN(Drive.OverrideRemaining, Elapsed);
  IF Kept.OverrideState = RUNNING AND Drive.OverrideRemaining = 0 THEN Kept.OverrideState := EXPIRED; END_IF;

  (* Rule 6: the watchdog. A command of this scan restarts it. *)
  IF HasWatchdogExpired THEN Drive.IsDriven := FALSE; END_IF;

  (* Rule 1: a command is considered once, because its key is then erased. *)
  KeyEpoch := ReadUdint(CommandOffset + 20, Registers);
  KeySequence := ReadUdint(CommandOffset + 22, Registers);
  Offset := WriteUdint(CommandOffset + 20, 0, Registers);
  Offset := WriteUdint(Offset, 0, Registers);
  Kind := WORD_TO_UINT(Registers[CommandOffset]);
  Setting := DecodeSetting(ReadUdint(CommandOffset + 2, Registers));
  SampleAge := SubtractClocks(Clock, ReadUdint(CommandOffset + 4, Registers));
  IsValid := (KeyEpoch > Kept.KeyEpoch OR (KeyEpoch = Kept.KeyEpoch AND KeySequence > Kept.KeySequence)) AND
             SampleAge <= MAX_AGE AND SubtractClocks(ReadUdint(CommandOffset + 6, Registers), Clock) <= MAX_AGE;

  IF Kind = KIND_SET OR Kind = KIND_RETURN THEN
    (* Rule 2. *)
    IsValid := IsValid AND NOT Drive.IsLockedOut AND MIN(Drive.ChangeAge, Kept.RunStateAge) >= SampleAge;
    IF IsValid THEN
      Drive.Target := Setting;
      Drive.IsDriven := Kind = KIND_SET;
      Drive.ChangeAge := 0;
      MustFreeze := FALSE;
    END_IF;
  ELSE
    (* Rule 3. *)
    OrderId := ReadUdint(CommandOffset + 12, Registers);
    Operand := ReadUdint(CommandOffset + 14, Registers);
    IsValid := IsValid AND ReadUdint(CommandOffset + 8, Registers) = Kept.OrderVersion AND
               (Kind = KIND_LOCK_OUT OR Kind = KIND_RELEASE OR (Kind = KIND_OVERRIDE AND NOT Drive.IsLockedOut));
    EndedId := 0;
    SlotIndex := -1;
    Slots := Kept.Slots;
    FOR Index := 3 TO 0 BY -1 DO
      IF Kind <> KIND_OVERRIDE AND Operand <> 0 AND Slots[Index] = Operand THEN
        Slots[Index] := 0;
        EndedId := Operand;
      END_IF;
      IF Slots[Index] = 0 THEN SlotIndex := Index; END_IF;
    END_FOR;
    FOR Index := 0 TO 3 DO
      IF Slots[Index] = OrderId THEN SlotIndex := Index; END_IF;
    END_FOR;
    IsValid := IsValid AND (Kind <> KIND_LOCK_OUT OR SlotIndex >= 0);
    IF IsValid THEN
      IF Kept.OverrideState = RUNNING AND (Kind <> KIND_RELEASE OR Operand = Kept.OverrideId) THEN
        Kept.OverrideState := ENDED_BY_ORDER;
        EndedId := Kept.OverrideId;
      END_IF;
      IF Kind = KIND_LOCK_OUT THEN
        Slots[SlotIndex] := OrderId;
        MustFreeze := TRUE;
      ELSIF Kind = KIND_OVERRIDE THEN
        Kept.OverrideId := OrderId;
        Kept.OverrideState := RUNNING;
        Drive.OverrideSetting := Setting;
        Drive.OverrideRemaining := Operand - MIN(Operand, SampleAge);
      END_IF;
      IF Kind = KIND_LOCK_OUT OR Drive.IsLockedOut THEN Drive.ChangeAge := 0; END_IF;
      Kept.Slots := Slots;
      Kept.OrderVersion := ReadUdint(CommandOffset + 10, Registers);
      Kept.LastOrderId := OrderId;
      Kept.EndedOrderId := EndedId;
      Drive.IsLockedOut := Kept.IsLatchedLocally OR Slots[0] <> 0 OR Slots[1] <> 0 OR Slots[2] <> 0 OR Slots[3] <> 0;
    END_IF;
  END_IF;
  RunActuator := IsValid;
  IF IsValid THEN
    Kept.KeyEpoch := KeyEpoch;
    Kept.KeySequence := KeySequence;
  END_IF;
  IF MustFreeze THEN Drive.Target := SEL(IsPump, Position, 0.0); END_IF;
  IF Kept.OverrideState <> RUNNING THEN Drive.OverrideRemaining := 0; END_IF;

  (* Rules 7 and 8: the float and the cut-out. *)
  IF IsFloatActive AND Drive.Target < 1.0 THEN Drive.IsDriven := FALSE; END_IF;
  Drive.CutOutAge := SEL(IsCutOutActive, 0, AdvanceAge(Drive.CutOutAge, Elapsed));
  IF Drive.IsDriven AND Drive.CutOutAge >= 10000 THEN Drive.Target := 0.0; END_IF;

  Flags := BOOL_TO_WORD(Drive.IsDriven) OR SHL(BOOL_TO_WORD(Kept.IsLatchedLocally), 1) OR
           SHL(BOOL_TO_WORD(IsCutOutActive), 3) OR SHL(BOOL_TO_WORD(IsFloatActive), 4) OR
           SHL(BOOL_TO_WORD(HasCutOut), 5) OR SHL(BOOL_TO_WORD(HasFloat), 6);
  Registers[StatusOffset] := Flags;
  Registers[StatusOffset + 1] := INT_TO_WORD(Kept.StartCount);
  Offset := WriteUdint(StatusOffset + 2, EncodeSetting(Drive.Target), Registers);
  Offset := WriteUdint(Offset, Kept.KeyEpoch, Registers);
  Offset := WriteUdint(Offset, Kept.KeySequence, Registers);
  Offset := WriteUdint(Offset, Drive.ChangeAge, Registers);
  Offset := WriteUdint(Offset, Kept.RunStateAge, Registers);
  Offset := WriteUdint(Offset, Kept.OrderVersion, Registers);
  FOR Index := 0 TO 3 DO
    Offset := WriteUdint(Offset, Kept.Slots[Index], Registers);
  END_FOR;
  Offset := WriteUdint(Offset, Kept.LastOrderId, Registers);
  Offset := WriteUdint(Offset, Kept.EndedOrderId, Registers);
  Offset := WriteUdint(Offset, Kept.OverrideId, Registers);
  Offset := WriteUdint(Offset, EncodeSetting(Drive.OverrideSetting), Registers);
  Offset := WriteUdint(Offset, Drive.OverrideRemaining, Registers);
  Registers[StatusOffset + 32] := UINT_TO_WORD(Kept.OverrideState);
  Registers[StatusOffset + 33] := UINT_TO_WORD(Kept.LocalLatchCount);
  Offset := WriteUdint(StatusOffset + 34, Kept.LocalLatchAge, Registers);
END_FUNCTION

PROGRAM Site
  VAR_INPUT
    Clock : UDINT;       (* The system's free-running millisecond counter. *)
    IsFirstScan : BOOL;  (* The system's flag: after power-up, and after each change from stop to run. *)
    HasFloat, IsFloatActive : BOOL;
    IsPump, HasCutOut, IsLatchSwitchOn, IsCutOutActive : ARRAY[0..1] OF BOOL;
    Positions : ARRAY[0..1] OF REAL;
  END_VAR
  VAR_IN_OUT
    Registers : ControlBlock;
  END_VAR
  VAR RETAIN
    Kept : ARRAY[0..1] OF RetainedActuator;
    WrittenRegisters : ARRAY[4..15] OF WORD;  (* The boot counter, the synced key and the test stamp. *)
    ProgramStartCount : UDINT;
  END_VAR
  VAR
    Drives : ARRAY[0..1] OF VolatileActuator;
    PreviousClock, Elapsed, HeartbeatAge, Deadline : UDINT;
    Index, Offset : INT;
    HasAppliedCommand : BOOL;
    CurrentKept : RetainedActuator;
    CurrentDrive : VolatileActuator;
  END_VAR
  VAR CONSTANT
    ACTUATOR_COUNT : INT := 2;
  END_VAR

  IF IsFirstScan THEN
    FOR Index := 4 TO 15 DO
      Registers[Index] := WrittenRegisters[Index];
    END_FOR;
    Offset := WriteUdint(10, 0, Registers);
    ProgramStartCount := ProgramStartCount + 1;
    PreviousClock := Clock;
    HeartbeatAge := 2147483647;
  END_IF;
  FOR Index := 4 TO 15 DO
    WrittenRegisters[Index] := Registers[Index];
  END_FOR;
  Elapsed := SubtractClocks(Clock, PreviousClock);
  PreviousClock := Clock;

  (* Rule 6: a heartbeat is considered once, because it is then erased. *)
  HeartbeatAge := AdvanceAge(HeartbeatAge, Elapsed);
  Deadline := ReadUdint(10, Registers);
  Offset := WriteUdint(10, 0, Registers);
  IF Deadline <> 0 AND SubtractClocks(Deadline, Clock) <= 2147483647 THEN HeartbeatAge := 0; END_IF;

  FOR Index := 0 TO ACTUATOR_COUNT - 1 DO
    (* Some compilers pass no element of an array as VAR_IN_OUT. *)
    CurrentKept := Kept[Index];
    CurrentDrive := Drives[Index];
    HasAppliedCommand := RunActuator(
      StatusOffset := 16 + 36 * Index, CommandOffset := 16 + 36 * ACTUATOR_COUNT + 24 * Index,
      IsPump := IsPump[Index], HasCutOut := HasCutOut[Index], HasFloat := HasFloat,
      Clock := Clock, Elapsed := Elapsed, IsFirstScan := IsFirstScan, HasWatchdogExpired := HeartbeatAge >= 60000,
      Position := Positions[Index], IsLatchSwitchOn := IsLatchSwitchOn[Index],
      IsCutOutActive := IsCutOutActive[Index], IsFloatActive := IsFloatActive,
      Kept := CurrentKept, Drive := CurrentDrive, Registers := Registers);
    Kept[Index] := CurrentKept;
    Drives[Index] := CurrentDrive;
    IF HasAppliedCommand THEN HeartbeatAge := 0; END_IF;
  END_FOR;

  Registers[0] := 2;
  Registers[1] := INT_TO_WORD(ACTUATOR_COUNT);
  Offset := WriteUdint(2, Clock, Registers);
  Offset := WriteUdint(12, ProgramStartCount, Registers);
END_PROGRAM
