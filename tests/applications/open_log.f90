! Appends one record to a text log and to a netCDF file for each line of input, and never closes them.
program open_log
  use netcdf
  implicit none
  integer :: file, time_dimension, variable, step

  open (10, file="job.log", status="replace")
  call check_result(nf90_create("history.nc", nf90_clobber, file))
  call check_result(nf90_def_dim(file, "time", nf90_unlimited, time_dimension))
  call check_result(nf90_def_var(file, "step", nf90_int, [time_dimension], variable))
  call check_result(nf90_enddef(file))
  do
    read (*, *) step
    write (10, '(a, i0)') "step ", step
    flush (10)
    call check_result(nf90_put_var(file, variable, step, start=[step]))
    call check_result(nf90_sync(file))
  end do

contains

  subroutine check_result(status)
    integer, intent(in) :: status
    if (status /= nf90_noerr) error stop trim(nf90_strerror(status))
  end subroutine check_result

end program open_log
